# A trial of one node's speed

The tester was a model that had written none of it. It looked at two figures that were in doubt, and at [withheld cores](withheld-cores.md).

## Had the node become dearer?

On [a hundred machines](where-the-time-goes.md#after-the-starved-leader-and-the-starved-sweep-were-mended), `2e172054` took 5 to 7% more CPU than `1757ca8f`. **That did not repeat on one machine, and nothing was reverted.**

A node's CPU rises with what its hypervisor withholds, by about 0.55 s for each point, of 60 s. More was withheld in both of the new build's runs.
Machine by machine, allowing for that, the new build took 3.0 s more in the first pair and 0.6 in the second. It ran first in both, so in the first it had the fresh machines. Whether that explains the 3 s is not known.

Twelve real nodes then ran 200 blocks, of which 170 were full, on 32 cores with nothing else, alternately. The new build had the changes for withheld cores too.

| | `1757ca8f` | New |
|---|---|---|
| CPU a block, ms | 112, 84.5, 85.1 | 84.0, 84.9, 87.2 |
| Tip lag, p50 | 88, 87, 75 | 71, 82, 76 |
| p99 | 260, 197, 212 | 207, 296, 229 |
| Withheld | 11%, 0, 1% | 0, 0, 1% |

So the CPU is the same to within 3%, and three runs cannot tell the p99s apart. Five nodes on eight busy cores took 96 ms at `1757ca8f`, 87 at `2e172054` and 89 later, in one run each.
Their profiles showed no new line. That a batch shares one time of arrival was not tested by itself, and twelve nodes say little about the routes of a hundred.

Those profiles did show that **5 to 6% of a lab node's CPU was the lab's own meter**, in every build, as it searched `/proc` for threads twice a block. It now keeps their files open, and took under 1% in a run of two nodes. All the figures above include the old meter.

## Whose is a query's p99?

A cold query took 7.9 ms at the caller and 3.3 [inside the node](one-reader.md#a-query-that-waits-for-the-disk-makes-the-process-deaf). **Most of the difference was the caller's.**
It now notes when a query was due, when it was sent, when the kernel received the answer, and when that had been decoded.

The node had 2.9 GB of cold state, eight cores, the peak and 5,000 queries a second for 15 s. The caller shared three cores with six neighbours, on a busy machine.

| p99, ms | In all | Until sent | In the node | Until decoded |
|---|---|---|---|---|
| The former caller | 11.7, 12.5 | | | |
| Paced by Go's timers, at an ordinary priority | 13.9 | 8.1 | 6.1 | 6.6 |
| Paced by the kernel, at a real-time priority | **3.9, 5.2, 9.7** | 0.1, 0.8, 1.0 | 3.8, 4.9, 9.2 | 0.2, 0.8, 0.6 |
| The same later, for 12 s | **3.6, 4.0, 4.3, 4.4** | 0.1, 0.1, 0.5, 0.2 | 3.4, 3.9, 4.1, 4.3 | 0.2, 0.2, 0.3, 0.2 |
| The same at an ordinary priority, while the machine was so busy that the node lost the peak | 68.6 | 48.6 | 30.2 | 10.0 |

A late caller also sends its queries in bursts, which then wait for each other in the node. `peak.sh` now runs the third row's caller.
It is as strict: the figure that is held to the limit still runs from when a query was due until its answer has been decoded, the same answers are checked, and a broken connection now ends the run.
Queries come evenly, and on all 100 connections in turn, so their CPU may differ from earlier figures.

**The limit of 5 ms was met in five runs of those seven.** Ten minutes on a quiet machine have not been run with this caller.
