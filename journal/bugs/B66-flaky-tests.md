# B66. Three tests failed now and then

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

`p2p.TestAPlainHostCanIdentifyAndPingANode` failed in some runs of its package. Under `-race` on busy cores, `e2e.TestANodeAmongHostilePeers`
and `p2p.TestADownloadLeavesNextToNothingCharged` each ran out of time.

## Cause

- **Identify** notes a host's protocols and addresses when the host starts, and hears of later ones through events. The node started its host first, so an early visitor could be told of none.
- **The hostile peers** were too slow, and not the node. In the case of yamux, each frame of one byte took a goroutine's turn, an encryption and a system call in the test's own process.
  Under the race detector that fell below the 4,000 frames a second at which the node drops a peer, so the test waited for each attacker to send 786,432 frames.
- **The download** moves 300 MB and does not stall. That takes 1 s, but 19 s of processor time under the race detector, most of it in the detector's checks of copies.
  With a quarter of a core, its QUIC half took 42 s of the 60 that it has.

## Fix

- The host starts once it has its protocols and addresses. The test is unchanged.
- **A tool of the tests has changed:** `lab/intruder` writes the same frames of yamux 64 at a time. The test and its limits are unchanged.
- **The download's test is marked `Long`**, so CI runs it without the race detector. It is otherwise unchanged.

## Tests

With six copies on two cores under `-race`, the first test failed 1 of 240 runs before, and none after. With five copies on one core, the case of yamux ran out of time in 4 of 5
before, and passed in all 5 after, in under 40 s.

## Cost

None. The race detector no longer sees that download, but does see the one of 80 MB in `paths_test.go`.

## Review

Someone who did not write the fix checked the two changes to tests. The intruder sends the same frames, only faster, and the test's limits are as they were.
The mark on the download was a loosening, since no test of what a download leaves charged then ran in a plain `go test` or under the race detector. A short one now does, beside it.
