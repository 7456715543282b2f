# A trial of patched pages

A tester (a model) who wrote none of [patched pages](patched-pages.md) or [the starved sweep's fix](bugs/B3810-starved-sweep.md) tried to break them, and measured whether patches pay.
**No root or answer was wrong, and nothing was lost.** It found two lesser bugs, [B4140](bugs/B4140-save-blames-the-directory.md) and [B4141](bugs/B4141-heap-stays-swollen-after-a-reorg.md). **Patches gained nothing at the tip of a large state, and are no longer made there.**

All figures are real. The machine had a load of 65 to 120, though the cold runs had the disk and eight cores to themselves. It has no counters of instructions or cycles, so bytes are the only exact figures.

## What was tried

A throwaway program drove the store from height 9,000,000, with ground, busy and skewed keys, values of up to 64 KiB, purges, blocks in parts and stalls of finality.
`28fb20fa` recorded every root, and six values and proofs after each step, at the head, at finality or between. Other builds had to give the same bytes.

| Run | Extent | Result |
|---|---|---|
| Ample memory; 1.1 MB | each 4,765 blocks and 138 reorgs of up to 300. 157 power cuts at random moments, each opened and scrubbed | the same |
| A grant that jumps between 0.3 and 38 MB, before and after this page's changes | each 5,078 blocks and 115 reorgs. 76 power cuts | the same |
| One directory passed seven times between this build, `28fb20fa` and `1757ca8f` | 5,045 blocks | the same |
| No finality | a merge of 4,096 blocks, and then a reorg of 4,165 through it | the same |
| `store_storm.py`, seeds 4141 and 4143. The second was moved, began as `28fb20fa`, and had its files spoilt | 231 starts, 24 power cuts, 127 reorgs, 291,000 values | no violation |
| The tests in `e2e` of memory, kills, full disks and damage | the siege took 269 MiB | passed |
| Reorgs of up to twelve writes a page, with a tree that just fits | | no page left memory, but see B4141 |
| Giving memory back, down to 8 MiB | | it fitted each time. It cannot if the grant falls far below the first, which sets the size of a slab, but a node's never does |
| Syncs of 300 ms on a disk of 330 MB | 200 full blocks | at most 200 MB used, as by `1757ca8f` |
| [A sweep that runs beside blocks](withheld-cores.md), on a disk of 200 and of 100 writes a second | one pair of runs each | another file's syncs took 9 and 113 ms at p90, against 6 and 100 without it |

**A small state's restart can replay five times as much as before**, if its checkpoints have stalled. The most is 161 full blocks, 1,466 of 400 writes or 4,096 of one, against 32, 293 and 768. Applying those took up to 5.2 s, against 1.1.

## Do patches pay?

"None" is the same build without patches outside branches. A range is of three runs, in turn or side by side.

| | `1757ca8f` | Patches | None | Now |
|---|---|---|---|---|
| The tip of 3.5 GB, cold: MB a block | 8.4 | 8.3 | 7.8 to 7.9 | as with none |
| Its CPU, ms | 101 to 110 | 92 to 102 | 86 to 101 | |
| A backlog of 200 full blocks there: the heap, MB, of a share of 135 | | 134 | 146 | 138 to 142 |
| Its writes a second | | 57,000 to 59,000 | 54,000 to 57,000 | 53,000 to 58,000 |
| The next 80 blocks: MB a block | | 10.7 to 10.8 | 9.9 to 10.1 | 9.0 to 9.3 |
| The tip of 91 MB, warm: CPU, ms | 77 to 86 | 73 to 83 | 73 to 82 | as with patches |
| Its heap; the whole process, MB | 41; 212 to 225 | 25; 154 to 159 | 41; 172 to 181 | |

So patches save no CPU that can be told from noise. They do save garbage, and so heap. Where memory is short they take it from the waiting leaves, and the sweep then writes more.
The tip now makes them only while the sweep is at its slowest pace anyway. A backlog and a branch make them as before.

With the commands of `bench/state.sh`, on 6.9 GB:

| A block at the peak | `1757ca8f` | Patches | Now |
|---|---|---|---|
| MB written | 9.7 to 9.8 | 10.4 | **8.2** |
| CPU, ms | 111 to 115 | 107 to 118 | 102 to 105 |

The last build made that state, so the other two had more leaves to sweep than they would have left. The fair comparison is with their own [9.1 and 9.4 MB](patched-pages.md#before-and-after). **The limit of 8 is still missed.** CPU and latency were not measured again on a quiet machine.

## Changed tests

| | As strict? |
|---|---|
| The reorg's test in `budget_test.go` | No, by design. It required that no patch outlast upkeep, and now that the head's memory is counted exactly. Its bound of a third for the branch is of a head that has patches too. The old rule had also emptied the heap after a reorg, which B4141's test now holds |
| `store_storm.py`'s judge of saves | Changed here; see B4140. Nobody else has checked that yet |
| `bench/onenode`'s caller | Yes, by reading. It still times each answer from when it was due, and checks as many. A broken connection now ends the run. But it leaves out its own late timers and encoding, so its latencies cannot be compared with earlier ones |

## Not tried

Paired readers only at the tip; directories of `d759740e` and `3a3940b7`, beyond `e2e/releases`; a reorg or a merge with a tree of gigabytes; and `restart.go`. Power cuts fell at random, and were not aimed at each write of a step of the sweep.
