# A trial of joining and restarting

A tester (a model) who had written none of it tried [joining and restarting at full size](joining-at-scale.md). The machine's load was 40 to 70 on 32 cores. No answer was wrong, and nothing was lost.

## What broke

| | |
|---|---|
| [B3680](bugs/B3680-busy-shard-lengthens-the-page-log.md) | Busy keys in one shard made the page log 7.6 trees long. Fixed, but it can still pass 5 for a while |
| [B3681](bugs/B3681-small-deltas-pile-up.md) | On a quiet chain, opening took three times the reads. Fixed |
| [B3682](bugs/B3682-bad-sector-read-at-every-level.md) | Opening tried a bad sector up to 19 times. Now up to 16 |

The manual's figure for the disk left out the page log and its mirror. In the aged quarter below they took 6.6 GB, for a tree of 1.16.

## A restart after long at the peak

The full model needs 60 GB of disk, which the tester did not have. These are of `bench/full-tree.sh` on parts of it: cold, on 8 cores, with default memory in a cgroup, and 12 neighbours on 3 cores.

| | Tree when made | Opened, with its saved blocks | Read | Written | At the tip |
|---|---|---|---|---|---|
| A sixth, 4,000 blocks old, in 3.3 GB; before the fixes | 0.77 GB | 4.1 s | 1.9 GB | 65 MB | 7.4 s |
| A quarter, 6,000 blocks old, in 4 GB; three runs | 1.16 GB | 5.0, 4.5, 4.8 s | 2.6 to 2.7 GB | 25 to 64 MB | 35.7, 9.4, 16.7 s |

In the slowest run the node lagged by a second even before the kill, and afterwards often waited for its neighbours' blocks.
Opening no longer writes the tree out. But no other program took memory within the cgroup, so the case that wrote 5 GB was not repeated.
In proportion, a tree of 10 GB would take about 40 s to open, and then be 400 blocks behind. **So the limit of 45 s is probably missed.**

## What held

| Trial | Result |
|---|---|
| Three newcomers, one without UDP, on ext4 images, beside one pruned server with an upload limit, amid 32 reorgs | 68 power cuts and 29 kills, 42 of them before the node was live: while it opened, while it fetched, and as its state became complete. All 25 joins ended, and `db check` found nothing. 22,502 values and 8,868 proofs were right |
| Twenty newcomers on TCP that share 100 Mbit/s. Five were killed and five paused in mid-download | All were live after 84 s, with the link full. The server took 26.5 s of CPU, against 34.3 at `345deb1d`, and was at most a block behind; one run each |
| Twelve jobs of the outside check | All passed: `state-files`, `returning`, `skips`, `starts`, `refetch`, `flipped-server`, `half-linked`, `withheld-base`, `pruned-starts`, `damage`, `one-socket` and `restore` |
| Six tests of `e2e`, on kills in each stage, state files, a devnet and slow crowds | All passed |
| The scaled time of `bench/README.md`, as written but for its paths | A join took 65 s and a return 98. The tool prints refused connections as it ends |
| `scale open` and `scale join --still`, on 1 GB | Both work |

`full-tree.sh run` uses up the node that `make` left. For another run, delete `DIR/node` and make it again with `scale clone`, built with the script's linker flag.

## The changed test

`TestReadersOfChunksAreKeptOnlyWithinTheBudget` replaced `TestNoReaderOfAChunkIsKept`. It keeps that test's assertion and its budget, at which no reader is kept, so it is as strict.
For a larger budget it trusts the readers' own count. That was 1.1 to 1.9 times what the heap gave back, for values of 1 to 4,000 bytes, at the head and below it.
If the budget shrinks, idle readers stay until the next chunk is cut. They take 64 MiB at most.

## Not tried

The full tree, 26 GB of true bytes, the return after 60 s of the peak, the other benchmarks, and a join from a server of `28fb20fa`.
