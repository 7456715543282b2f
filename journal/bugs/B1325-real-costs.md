# B1325. With a real node's costs, history delays new blocks, links are misjudged and a slow node is late

**Open.** The simulator's default costs are still the old ones, and every simulated figure rests on them.

## How it showed

`W1` and `K60`. Four checks failed when the simulator was given measured costs, and [the costs were put back](../cheaper-packets.md#the-simulators-costs). A model that reviewed the changes to tests found that no bug had been recorded. All figures are simulated.

| With | What fails |
|---|---|
| 8 µs for a packet, not 20 | Beside history, a full block takes 870 ms on 15 Mbit/s, which is over the test's limit |
| the same | A node without datagrams takes 8 and 2 Mbit/s for 12.0 and 3.1. The uplink's limit is 3 |
| the same | A node on 1 Mbit/s takes three answers that are on their way for overdue |
| three fsyncs for a commit, not two | The newcomer of streamed swarm seed 33000488 is not at the tip when the run ends (P41) |

## Cause

The old cost of a packet holds every uplink to about 560 Mbit/s, so the first three may need a sender that fills a gigabit. They are not traced.

The last is the node of [B164](B164-slow-disk-thin-link.md), which has 1 Mbit/s, fsyncs of 200 ms, memory for about one block, and 18 MB to fetch. It has little time to spare even with two fsyncs:
it went live after 208 s at `3a3940b7`, and after 246 s, as the run ended, at `0836aefc`. It advanced all the while. Without the new flag `ReadsWhole` in offers the run gives the earlier figures again, so the difference is probably chance.

## Fix

None was tried.

## Tests

`simnet.TestHistoryFromGigabitSendersYieldsToTheTip` and `TestANodeWithoutDatagramsMeasuresItsLinkBesideGigabitSenders` are the existing tests at 8 µs for every packet, and are expected to fail. The third row has no such test.
`swarm.TestANodeWithASlowDiskAndAThinLinkCatchesUpAtThreeFsyncsACommit` gives that newcomer fsyncs of 300 ms. It is then not live at the end, as expected.

## Cost

None.
