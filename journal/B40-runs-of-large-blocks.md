# B40. After a run of large blocks, a thin network never reached the tip again

**Partly open.** The network now comes back after each run. But while a run exceeds the links, nodes are 6 to 9 s behind, and now and then 16, and refuse queries for 5 to 10% of the time.
Links that carry the runs, and not only the mean, avoid it.

## How it showed

In `scenarios/thin/bursts.yaml` the links have 2.4 times the chain's mean rate, which runs of large blocks exceed for 7 s in every 22. There 49 of 50 nodes were up to 23 s behind. Worlds 9018 and 610018 are alike.

## Cause

Late nodes left the relay. A whole block then took seconds at each hop, and each node that left took a parent from the others.

## Fix

With large blocks among thin uplinks, a node stays in the relay until it has been late for a minute without a break, unless its own downlink is too thin (`fetch/large.go`).

Tried, and dropped: making these nodes [lean](B38-thin-uplinks.md), which left them live for 22% of the time.

## Tests

`bursts` in `TestBugNodesReachTheTipAndStayThere` is still expected to fail. On four seeds, simulated, 28 to 49 nodes failed; they were live for 91 to 96% of the time, and at worst 7.9 to 9.4 s behind.
By calculation a run queues for about 3 s on one link with the relay's overhead, so 6 s has not been shown to be out of reach. Worlds 9018 and 610018 were not run again.

The rule also cures a thin network whose publisher was cut off, which `TestBugPromiseFiveHoldsOnThinLinksForOtherSeedsToo` holds. `lean_test.go` in `fetch` has its two limits.

## Cost

A backlog of large blocks gets only what the relay leaves, for up to a minute. Peers that claim thin uplinks can bring that about.

## Review

Someone who did not write the fix read it, and found no fault in the rule. `bursts` failed in all of three takes of seed 1, simulated, by 27 to 45 nodes, so its mark is right. In one of them a node was **16 s** behind.
