# B932. On many cores, unread proofs took a node past its bound on memory

## How it showed

Found by the outside check's `hostile-callers`, on real processes, when it was first run on 32 cores and not on a few. Two hundred callers asked for proofs of large values at an old block, and never read them.
A node with `--memory 256MiB` peaked at 495 to 573 MiB in five runs, three of them over the bound of 512. At `5635544c` it was 505 to 587 in four, so [B930](B930-crowds-beyond-the-bound.md) did not bring it in. On six cores it was 273.

## Cause

The workers hold little. It is their garbage. A read of the past copies the value of each undo record that it passes, and in a heap profile that was 84% of all that the node had allocated.
Callers had a worker for each core but one, and together those allocated about 4 GB a second. Go's limit on the heap is soft: the program goes on allocating while the collector marks, and that came to up to 130 MiB in one collection.

Other calls did the same with less garbage: plain values at an old block, answers that turn out too large, and whole blocks. So saving those copies would not have been enough.

## Fix

`--memory` bounds the workers of `--rpc` (`publicWorkers`): 7 from 1 GiB, and fewer in proportion, down to 3. A larger budget allows no more, since its margin is the same.

These are the most resident MiB of a real node on a busy machine of 32 cores, under those four loads of 6 s. Each is from one run. The node was built to hold ballast in the place of a state that fills its share.

| `--memory`, and the bound | 31 workers | 12 | 7 | 3 |
|---|---|---|---|---|
| 32 MiB, 288 | **364**, with no ballast | | | 260 |
| 256 MiB, 512 | **583** | | 508 | 482 |
| 1 GiB, 1,280 | **1,336** | 1,269 | 1,253 | 1,229 |

So the bound holds by measurement, and not by a sum. `--submit` and the admin socket still have no limit on workers, and are not for strangers.

All else that is sized by the cores was read. The sequencer's compressor grew with them ([B965](B965-a-compressor-for-each-core.md)). The state's tasks are bounded by its budget, its readers by 8, and answers to peers by 4.
The policies have a goroutine for each core, for checks and compression of what they have received already. Hostile peers were not measured on 32 cores.

## Tests

`rpc.TestManyCoresGiveCallersNoMoreWorkersThanTheMemoryAllows` counts the reads that are under way, and fails without the fix on any machine.

On 32 cores, the outside check's new `deep-reads` took 530 and 627 MiB without the fix, and 289 and 337 with it. `hostile-callers` took 331 and 517 without it, and 241 with it.
`e2e.TestUnreadProofsKeepANodeWithManyCoresWithinItsMemory` runs the latter, and must now pass.

## Cost

Callers cannot use more than 8 cores of a machine, or 4 with a `--memory` up to 512 MiB, and reads of the disk count as work. Nothing changes for a node with 4 cores, or with 8 and the default budget. The loss of throughput on more was not measured.

## Review

A tester who did not write the fix had only three cores, and ran real nodes there with `GOMAXPROCS=32`. `deep-reads` took 270 MiB with `--memory 32MiB` and 269 with 256, and `hostile-callers` 271 of its 512 (one run each). The test in `rpc` fails without the fix.
**Uploads still outran the collector there: [B976](B976-uploads-outrun-a-starved-collector.md).**

The test in `e2e` is unlikely to fail by chance. Its bound of 512 MiB is about twice what was seen, and delays are only logged.
It used to pass if the scenario could not start or ran out of time. It now fails unless all ten loads were measured, and skips only on a machine that lacks what the check needs.
It is still weak: it passed in one run of two without the fix. The test in `rpc` is what holds the fix.
