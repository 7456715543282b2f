# B37. An honest herd livelocked its server

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

With over about 65 slow askers, a server dropped those that had waited longest, and they dialled again. Of 270 blocks that the downlinks could carry in 30 s, none arrived.

## Cause

Three parts counted differently. The server let 64 MiB wait, and forgot an answer after 5 s. The transport held each answer twice, as a message and as its encoding.
The budget ended whoever had waited longest.

## Fix

- An answer is held once. When it is encoded, a stub takes the message's place. What yamux copies is limited to 128 KiB a connection, where it was 2 MB.
- Answers have half of the budget, and are never a reason for the budget to end a connection.
- The transport tells the server what answers hold and what they may (`Link.BulkHeld` and `BulkLimit`), and the server begins one only if it fits. There is one count, so the two cannot disagree.
- Waiting must not let a few peers stop all service. The last 8 MiB are kept from peers that were slow, but for one answer in 5 s. If even those are taken, and the uplink is not the reason, peers that take under 100 kbit/s are ended,
  the latest first and only until 8 MiB are free, so the answers that were begun first are always finished.

The last two have since given way to a reserve for each peer, with which nobody waits or is ended: see [B140](B140-room-for-answers.md). The cost below, and some tests that this page names, went with them.

## Tests

`e2e.TestAnHonestHerdIsNotDropped`, the first case, now passes: nobody is dropped, and 173 blocks arrive. So does `e2e.TestAHerdOfRealNodesIsNotDropped`, with 90 real nodes.
Left running for 120 s, those got 583 blocks, and each got some. `e2e.TestAHerdThatSharesAThinUplinkIsNotDropped` holds the case in which the server's uplink is what is slow.
`serve/room_test.go` and the last three tests of `p2p/standing_test.go` hold the parts.

## Cost

At the default `--memory` a node sends 60 full answers at a time, and 52 to slow peers. The rest wait, so a larger herd does not fill its downlinks.
The effect of the smaller queue in yamux on speed was not measured. The simulator has no budget for peers, so it shows none of this.

## Review

Someone who did not write the fix read it, and aimed tests at the room for answers. Three faults were found and fixed, each with a test that failed before.

- **The fix let a crowd stop all service to an honest peer.** A group that has just come was always next, so peers that dialled again for each answer took every place that fell free.
  While room is short, a new group now waits behind the others (`serve.TestACrowdThatKeepsDiallingAgainDoesNotTakeEveryTurn`). The crowd can still slow others, which was [B140](B140-room-for-answers.md).
- A quick peer that asked less often than every 2 s was taken for slow, and then held to one answer in 5 s (`serve.TestAQuickPeerThatAsksSeldomIsNotTakenForSlow`).
- All that a peer had ever taken counted as taken in the last 5 s, once it was sent another answer. The uplink then seemed busy, and peers that took nothing kept their room
  (`p2p.TestWhatAPeerTookLongAgoDoesNotMakeTheUplinkSeemBusy`). `lab/defences` now names that test, since it skipped the long one that it named.

The outside check's `herd` was run with 36 real nodes in place of 80, on four cores. That is too few to fill the room, and nobody was dropped. **It still fails:** nodes on 1 Mbit/s take in up to twice what they need, and come back late.

| Build | Half were at the tip by | The last by | Not there throughout 200 to 300 s | The source sent at most |
|---|---|---|---|---|
| `f1f1ff0`, one run | 81 s | 210 s | 2 | 62 Mbit/s |
| with the fixes, two runs | 126 and 109 s | 263 s, and only after the chain had stopped at 300 | 6 and 7 | 35 and 38 Mbit/s |

So it has become slower, mostly by `lowerToDrained`, which finds thin uplinks for B38. Askers with thin downlinks report queues too, and the wide source then lowers its own estimate. With that switched off
it sent 63 and 56 Mbit/s in two shorter runs. Lowering only to rates under 12.5 Mbit/s gave 42, and lowering only while most reports show a queue gave 52, in one run each. Neither was kept.
That has since been fixed as [B175](B175-thin-askers.md), after which half were at the tip by 92 s, and the last by 219 s. The rest is [B230](B230-backlog-on-a-thin-downlink.md).

A second reviewer read those three repairs, for a newcomer that never gets a turn, a way round the rule for new groups, and a slow peer that passes for quick. Nothing was found beyond B140. Each test fails with its repair undone.
That a slow peer can become quick again had no test, and now has (`serve.TestAPeerThatHasBeenSlowCanBeQuickAgain`).
