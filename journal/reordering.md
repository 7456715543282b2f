# Reordering is not loss

## The problem

With several nodes on each of several real machines, the new transport was far worse than the first version's: on 48 nodes p50 and p99 were
343 and 512 ms against about 230 and 330, and a reorg of 20 blocks took 8 to 21 s against 7.6. On 256 nodes a herd's bystanders had a p99 of 7.5 s.
The simulator, one machine, and machines with one node each showed nothing of this.

A trace showed downlinks "overflowing" all the time, with gigabit links estimated at 35 to 70 Mbit/s, though no queue or socket dropped anything.
The datagrams were being reordered. The receiver reported a gap at once, never closed it when the datagram came, and counted it as a loss.
Every peer seemed to lose packets, which is just what a full downlink looks like. The same gaps also caused needless repeats and parity.

The reordering was the lab's own doing: between hosts, the real network's jitter was added to emulated arrival times that were microseconds apart.
But real paths reorder too, on bonded links, Wi-Fi and routers with parallel queues, so the node was mended first, and measured with the lab as it was.

## The options

| | |
|---|---|
| Mend only the lab | Leaves a cliff on any path that reorders |
| Wait a fixed time, or for three later datagrams, on every path | Adds to every repair, and so to the tail, on the many paths that keep order. Not built |
| **Wait only on a link that has reordered**, for twice the longest time that a gap took to fill, as TCP's RACK does | Chosen. A path that keeps order pays nothing |

A report stops below the first open gap, so its format and the sender are unchanged.

## The figures

48 real nodes on six machines of 8 cores, links emulated in the nodes, an empty state, 12 blocks, seed 5. One run each, so these are trials.

| | p50, ms | p99, ms | Copies |
|---|---|---|---|
| 816b1d0 | 272 | 450 | 1.38 |
| The node mended, and the lab still reordering | 180 | 332 | 1.20 |
| Both mended | 194 | 333 | 1.21 |

With both mended the reorg took 6.1 s at 1.39 copies, and with 8d8d867 6.5 s at 1.26, on the same machines, which were then short of CPU.
In the unit test, 3 ms of jitter and no loss had caused 1,244 repeats and an estimate of 11 Mbit/s on a link without a limit. It now causes no repeat after the first block.

## Wrong guesses

- Socket buffers were suspected first, since machines were busy. The kernel had dropped nothing.
- Then the estimate of the uplink, which decayed too. That was a consequence: with the true downlinks given to the nodes, most of the loss went away.
- Open gaps were first limited to the 48 that a report can name. A burst at a gigabit opens more than that in 3 ms.

## Why no test saw it

The one test with reordering asked only that every message arrive. The simulator delays a whole connection where it should let a packet be overtaken, and still does, so no world has this fault.
