# B1325. With a real node's costs, history delays new blocks, links are misjudged and a slow node is late

**Partly open.** A node with a slow disk and a thin link, or with a very slow disk, catches up late.

Kind: behind. Promise: 5: P41, P42.

The simulator has the measured costs, and three of the four failures are fixed. A node with 1 Mbit/s and commits of 600 ms uses only three quarters of its link, and can be late for the end of its run.

## How it showed

`W1` and `K60`. Four checks failed when the simulator was given measured costs, and [the costs were put back](../cheaper-packets.md#the-simulators-costs). A model that reviewed the changes to tests found that no bug had been recorded. All figures are simulated.

| With | What fails |
|---|---|
| 8 µs for a packet, not 20 | Beside history, a full block takes 870 ms on 15 Mbit/s, which is over the test's limit |
| the same | A node without datagrams takes 8 and 2 Mbit/s for 12.0 and 3.1. The uplink's limit is 3 |
| the same | A node on 1 Mbit/s takes three answers that are on their way for overdue |
| three fsyncs for a commit, not two | The newcomer of streamed swarm seed 33000488 is not at the tip when the run ends (P41) |

## Cause and fix

The measured costs are back in the simulator. The simulated figures in `results/` have not been measured again.

**History beside the tip.** The cost was not the cause. At any cost from 6 to 20 µs a block took 862 to 871 ms, against a limit of 869, so the test had passed by chance.
History slowed only in proportion to the queue, and each block's burst then overflowed it by 60 packets. It now slows by the square, which gives 847 to 856 ms.
A lower floor for history, and half the burst, gained at most 5 ms. Reporting the first delay at once gained 15 ms more, and was not needed.

**The link without datagrams.** The estimate was the best span of 150 ms, and reports come in bunches: spans on 2 Mbit/s read from 0.6 to 3.1. It is now the best pair of spans.

**Answers taken for overdue.** Twelve full blocks shared 1 Mbit/s. Three were 85 to 93% done after the two minutes that an answer gets, and only one within an eighth of its end got 30 s more. Now one within a quarter does. The longest wait is as before.

**The slow node** is that of [B164](B164-slow-disk-thin-link.md), with 18 MB to fetch and memory for about one block. A commit of 600 ms is over the wait from which the fetcher withdraws requests ([B61](B61-unsaved-chunks.md)), so it does that at each commit.
Such a node uses 0.76 to 0.81 of its link, where it uses over 0.87 with commits of 400 ms. That is enough for P42. But its scenario ended too soon on two draws of four.
Withdrawing only after 1.3 s, on a disk that had just taken less, gave 0.78 to 0.88. It was dropped, since it could leave more unsaved.

A second attempt traced the loss. Withdrawals cause nearly all of it: the peer has already sent some 40 KB of the next block, or falls idle. But only two of these blocks fit P10's 2 s, and a third of the commits outlast a block.
Some forty rules were tried, and each that came near the limit of 0.87 left more unsaved. None was kept. The share is of 12 seeds or more with memory for one block, and the unsaved time is the mean of six seeds' worst, from one peer:

| Rule | Share of the link, mean and least | Unsaved with commits of 0.6 s and 1.4 s | The same on 8 Mbit/s with blocks of 900 KB |
|---|---|---|---|
| The one in use | 0.78, 0.72 | 1.6 s, 2.2 s | 1.8 s, 1.8 s |
| Withdraw the first block too many only just before it would be whole | 0.86, 0.75 | 2.2, 2.2 | 1.8, 1.8 |
| Withdraw once the bytes that have arrived reach the bound | 0.89, 0.85 | 2.2, 2.2 | 1.8, 2.5 |
| Withdraw large blocks only after 1.8 s | 0.91, 0.86 | 2.2, 3.0 | 2.2, 2.8 |
| Withdraw every block only just before it would be whole | 0.96, 0.94 | 2.8, 4.4 | 2.5, 3.7 |

Asking only for what fits the bound gave 0.78 to 0.80. So the limit of 0.87 seems to need a third unsaved block, which is 2.2 s. That is not proved. The three fsyncs are the log's and those of the head record's two copies.

The swarm's newcomer needs 216 to 230 s in three draws, and has about 221. Sparing a whole mebibyte of its memory, or pausing only after 1.8 s, changed nothing.
It needed 200 to 201 s in all three with two rules together: a block of up to 128 KiB that only partly fits the bound is not withdrawn, nor is a queued one until it is due within a second.
Those use 0.89 of the link, and at least 0.83. But one peer then always leaves 2.2 s unsaved with commits of 600 ms, where it now does in one seed of six, so they trade P10 for P42.

## Tests

`simnet.TestHistoryYieldsToTheTip`, `TestANodeWithoutDatagramsMeasuresItsLinkToo` and `fetch.TestAThinNodeFetchesABacklogOfFullBlocksOnce` failed with the measured costs, and pass with their limits unchanged.

`swarm.TestANodeWithASlowDiskAndAThinLinkCatchesUpInTime` may fail. `TestANodeWithASlowDiskAndAThinLinkCatchesUpWithinAMinuteMore` and `fetch.TestCommitsOf600MsLeaveAThinLinkEnoughToCatchUp` must pass.

The fetcher's other tests of slow disks keep the time that a commit took in them. With three fsyncs of 200 ms in place of two, two of them miss their limits: the one of 0.87 above, and eight slow peers, which need 83 s for a limit of 78.
The first is `TestFsyncsOf200MsCostAThinLinkLittleEvenWithMemoryForLessThanABlock`, and is expected to fail.

## Cost

History gives way a little sooner when a block begins.
