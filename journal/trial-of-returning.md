# A trial of returning and joining

A tester (a model) who wrote none of [that work](returning-without-waits.md) tried to break it. No wrong answer was found, and no state was lost. The machine's 32 cores had a load of 90 to 200.

## Found

| Bug | |
|---|---|
| [B4090](bugs/B4090-restart-ignores-the-state-file.md) | With `--snapshot`, a stranded download was never begun again |
| [B4091](bugs/B4091-early-download-without-rest.md) | Early downloads earned no rest |
| [B4092](bugs/B4092-restart-idles-and-fetches-again.md) | A restart amid a skip idled, and fetched saved parts again |
| [B3991](bugs/B3991-early-download-saved-by-count.md) | An early download was saved only every sixteenth chunk. Another developer found and fixed it at the same time |

**Beside headers, one peer's state comes at a crawl.** With nine million headers, about 1 GB of state took 196 s, and alone it took 5. Headers are asked for first, and hold that peer's pipeline until their signatures are checked.
So the join took 331 s, and would have taken about 5 more without the overlap. At 300 GB it would save some seconds of 50 minutes. Several peers should do better, and were not tried.

## Tried

| | Result |
|---|---|
| 1,900 random stories on a fake clock: chunks of any size and order, pruning, withheld headers, power cuts, changed checkpoints, full disks and lost files. The last 700 had state files too | All reached the tip with one state, and none was ever without the state that it had had. They did not find B4090 to B4092, which came from reading |
| A thief's state, under a certificate that a rules record then revokes: with and without an old state, and while running, stopped or cut off from power | It is forgotten |
| 89,000 spliced chunks, large enough for the code that lays them out | Only the true one verified |
| A real node with a wrong checkpoint, half a million headers below finality, killed twice | It halted, fetched no state, and joined once the checkpoint was right |
| Real nodes at height 9,000,000, with 256 MB of state on ext4. Power was cut in an early download and twice in the skip; in a join, and again once that was begun anew with room for under 1.5 states | Each reached the tip, and `db check` found nothing. No reported head or base fell |
| The disk filled during an early download | The node kept its state, said what it lacked, and went on once there was room |
| A peer of `28fb20fa` as the only server, for a join and a skip | The same, with no ban |
| A node built with the race detector, losing 3% of packets. Both its states were damaged during an early download | No race. It salvaged the download, and reached the tip |
| The slow tests of `internal/stages`, and thirteen outside jobs on skips, checkpoints and state files | All passed, once, after the fixes |

With `--memory 256MiB`, those nodes were resident at 177 MB at most, without the race detector. The clients recorded status and heads; values were checked only through the roots.

Not tried: lying peers on real processes beyond those jobs, a slow `--snapshot` server beyond its test, and a real card's joining of packets. A state file from a pipe cannot be read again, so by reading, a node that must begin again from one stops and calls it damaged.

## The promise and the tests that changed

P82's new clause keeps to the contract, which limits when a node may *skip*, and lets it do so only after 30 s. Nothing tested that for a download that is whole before then, and `TestAWholeEarlyDownloadIsNotUsedBeforeThirtySeconds` now does.

| Change | Verdict |
|---|---|
| `TestAnInterruptedDownloadIsTakenUp…` replaced | Stricter: no case may lose a part |
| "much would be lost" and "little would be lost" merged | Sound. The long wait protected saved work, which is now kept, and the large case must be quick |
| `skipLarge`, `interrupted` | As strict. The 40 s limit stands |
| The race's power cuts | **Weaker.** They begin after the download has been begun again, so none fell in that step. `TestAPowerCutAnywhereAsADownloadIsBegunAgainLosesNothing` covers it, and passes |
| The cap from `19MB` to `21400kB` | **1.4% too kind.** Answers get nine tenths of a cap, which is 19.26 MB/s; `21100kB` would be 19. That is about 1 s of the 88 to 97, so the limit of 100 would still be met |

## The return from a minute of the peak

**It still misses, and the node is not the cause.** The store alone is no quicker on the same state, disk and memory. Its 82,000 to 88,000 writes a second were of 300 blocks, on a quicker disk.

The state had 2.9 GB, with the share of memory that 300 GB gets on 16. The node had five cores, and three neighbours had three. Nothing else was meant to use the disk. Each row is one run.

| | Writes a second | MB read; written, a block |
|---|---|---|
| The node. It was stopped after 55 s, 401 blocks behind, and would have needed about 145 | 56,000 | 33; 9 |
| The same for 25 s, with runs of eight blocks, as at full size. The rig's memory allows none | 62,000 | 32; 8 |
| The store alone, for 600 blocks | 53,000 | 35; 10 |
| What 45 s need | 94,000 | |

The disk gave `fio` 97,000 reads of 8 KiB a second. Under the node it made 58,000 reads and wrote 140 MB a second, and had two requests or fewer for a fifth of the time.
A write takes one read, so filling those gaps would give about 70,000. Only a store that never swept, and never let the disk rest, would just meet the limit here. Nothing was changed.
