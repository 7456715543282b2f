# Damaged files: the block store and the node above it

## The problem

The stores were tested against what a crash or a bad sector does: lost writes at the end, and flipped bytes. A record that passed its checksum was believed. A deleted, truncated,
restored or swapped file passes every checksum. Given those faults, the first version did these things, each now a test that fails on it:

| Fault | What happened |
|---|---|
| A final header is lost, and so is the record that discarded its rival | The rival was answered as the final block. It was taken for final because it was alone at its height |
| `FORMAT` is lost | The node would not start |
| The state of a checkpointed archive is damaged | The new base became its oldest block, and the rest were pruned |
| The state is rebuilt | Subscribers heard the head go back, with no reorg |
| The newest blocks are lost, and the state cannot be unwound that far | A sound state was emptied |
| Old blocks are damaged | Nothing found them until a peer asked, and the node went on offering them |

## Why the tests missed them

- **The fault model was the design's own.** The design assumed that damage fails a checksum, and the tests only made damage that does. One flipped byte also never takes two records, and the wrong header needs two.
- **The checks after damage were weak.** Any damage excused any request and any lost block. Reaching the tip was enough, so a repair that threw away history passed.
- **Nobody listened.** No test checked that one move of the head follows from the last. The stages' harness now does in every test.
- **Features were tested apart**: damage on a node that began at genesis, and checkpoints on a sound disk.

## What is trusted now

Every record must stay true whatever else is lost. Headers and payloads already did, by their hashes. "This header is final" did not: it was the *absence* of a rival. The options were compared on paper:

| | Cost of reading one old header | On disk |
|---|---|---|
| Walk down from the certificate | up to 9 million reads | nothing |
| A mark on every 16th height, and walk from there | 8 scattered reads on average; one lost header hides up to 15 | 2 bytes a block |
| **A mark on every final header**, walking only where marks are lost | 1 read | 37 bytes a block, beside the header's 347 |

The manifest now holds each segment's length and each page's generation, as a parent holds its child's checksum in ZFS. A page's checksum there would have been stricter, but pages are written before the
manifest, so every crash between the two would look like damage. Nothing that is answered rests on the manifest, since every read is checked against the hash chain. It only makes a loss known early.

## Repair

The old lists of 64 and 1,024 damaged heights became one set of spans, saved with the progress. When it has 256 spans the closest are joined, so it may name sound blocks but never loses a damaged one.
A height leaves the set only when it has been read back. Damage, `db check --repair` and [a skip](returning-nodes.md) all just add to it, and so does the scrub.

### Losses that went unreported, or cost too much

- **The end of the newest log.** No file said how long it should be, so its loss looked like a torn write. Syncing a length with each commit would add an fsync to every block. `TAIL` is instead written after the
  commit and never synced: it can only understate, so it raises no false alarm, and it is exact after a kill. Damage in the middle of that log was skipped in silence too, though a later batch proves that it is no torn write.
- **Swapped logs.** A frame's checksum covers its log's number, so a file says which log it is. Only when some log has the wrong length and the wrong first frame are the other files looked at.
- **A bad sector.** Reads of records took `EIO` for damage, but a scan did not, nor did reads of the small files. One sector in the wrong place kept a node from starting, or stopped it at each pruning.
- **`db import`** could only read on, while gaps are filled from the top down. It now remembers where every 64th block is, and turns the repair to the heights that its file has.

## What it costs

Real, on one core of a machine that was heavily shared, from `BenchmarkCatchUp` and `BenchmarkScrub` in `internal/stages`:

| | Before | After |
|---|---|---|
| Linking, saving and replaying an empty block, 300,000 of them, three alternated runs | 23.7, 23.1, 22.2 µs | 24.9, 24.2, 22.5 µs |
| The scrub over full blocks in the page cache, CPU for each second | | 2.6 ms |

So replay pays about 1 µs a block, or 8 s in 9 million. At the tip a block's commit carries one more record of 37 bytes and no more fsyncs, and the scrub takes about 5 ms of CPU for each block interval, on a
worker. A step starts only when no block is being saved or applied, and reads at most 1 MiB or one block more. A start now writes the manifest, and looks at the length of every segment.

### The scrub and tip lag

**The scrub moves the median by less than half a millisecond, and no effect on the tail could be seen.** Two runs of one node differ by more than that, so one run compared alternate blocks.
A scratch build of `5359e57` ran both scrubs, of the blocks and of the state, only while its head's height was odd. Their timers kept running and drifted against the blocks' times.
It was a real node under `onenode run --neighbours 6 --bursts`, on 1.5 GB of state, with a full block every 2 s and seed 1. It shared four cores with its neighbours.

| The four cores | Scrub | Blocks | Tip lag: p50, p90, p99, in ms | From the last byte to answerable |
|---|---|---|---|---|
| otherwise idle | on | 180 | 220.2, 223.3, 228.1 | 2.7, 5.5, 8.1 |
| | off | 180 | 220.2, 223.4, 229.3 | 2.8, 4.5, 7.6 |
| kept full by other work | on | 220 | 311, 494, 784 | 40, 114, 182 |
| | off | 220 | 320, 485, 715 | 39, 120, 244 |

On idle cores the 95% interval for the difference in lag, by resampling, is -0.5 to 0.3 ms at p50 and -1.1 to 1.3 at p90. On full cores it is -23 to 9 ms at p50.
Everything fitted in the page cache. On a cold disk the scrub's reads would compete with a block's and evict its pages, and alternate blocks could not show the second.

## What the seeded tests found in the new code

`TestHarmToFilesCostsOnlyWhatWasInThem` (block store) and `TestHarmedFilesNeverGiveAWrongAnswerAndAreRepaired` (stages) use a naive model: a block may be lost only if its bytes were in a harmed file.
The swarm has the same faults, as `harm-files`.

- A page's generation was first the newest segment's number. Recovery writes a page twice under one number, and a lost manifest lowered it, so older copies passed.
- The root of the tree is noted as whole whatever the disk has, so a base whose payload came in two parts was reported as saved after the first.
- After a crash that left the state empty, adding `--checkpoint` made the node forget its saved blocks. That one was in the first version too.
- A snapshot whose lowest header was lost, and that nobody had, could not be given up.
- With the record of its base lost, a node reported block 0 as its base: 18 seeds of the first 2,500.
- An applied block was found lost, and then the state too. The loss had not lowered the saved heights, so the rebuild never asked for the block: 1 swarm seed in 5,500. The first version had the same flaw.
- A rebuild found the blocks of a swapped file one at a time, with a round trip and an fsync for each, and was not done in two minutes: 1 swarm seed in 10,000. It now looks ahead.
- Three failures were the test's own: twice it did not count a checkpoint as final, and once it missed pruning that happened while the node healed.

On the code before this work, 70 of 100 seeds of the stages' test fail, 56 of them because of `FORMAT`.
With all these fixes, seeds 500,001 to 510,000 of that test are clean (`go test ./internal/stages -run Harmed -first-seed 500001 -seeds 10000`), and so are the
3,750 seeds of the swarm, from the same range, for which there was time.

[The outside audit](audit.md#damaged-files-again) later found three faults that these tests could not. They harm files only between two calls to the store, so never a draft that is about to be renamed.
They check what is answered, but did not check the reason for a refusal of a removed block. And they held no damaged node to its head from before a restart.

## A segment that was retired twice

Of 10,000 fresh seeds of the block store's own test at dd8decb, at least six lost a sound block. (Each batch of 625 stopped at its first failure.) A few hundred seeds had never shown it.
All six ended with an older `MANIFEST` being restored, and the two that were traced had the same three steps. A segment was pruned, and a power cut undid its deletion. The manifest was then lost, so the whole log was replayed
and the index came to point into that segment again. Then an older manifest, which called the segment retired, had it deleted at the start.

The wrong assumption was that the manifest alone may condemn a file, though every other part of recovery treats it as possibly stale. Such a segment is now emptied of whatever the index depends on, as in pruning, and only then deleted.
Replaying it instead would have brought back old progress and old verdicts. Syncing the directory after each deletion would only have narrowed the window. The two traced seeds now always run.

## Undo records of a window's own values

One of 10,000 fresh seeds of the state's test (60008103) held 17.05 MB where 16.78 are allowed. A window above finality overwrote large values in one bucket again and again,
and one task held every earlier value a second time, in its undo records. Such a window now ends at half the bytes. With the default memory that is over 50 full blocks.

The next 10,000 had one more (62008356): 39 MB where two workers may hold 33.6. The pool ran four tasks at once however small the budget, and with large values each held about 9 MB.
The least is now two. Only a `--memory` under 48 MiB is affected.

## A bad header above finality, met at a start

The node unwinds its state to below that header, fetches the header, and applies its saved blocks again. In a long stall of finality that once took five minutes.

That breaks no promise. The head must link to genesis (P2), which it does not without that header, and P9 lets damage lower the saved heights. A starting node refuses anyway until it has caught up (P24).
No block is given up or fetched again (P10, P13), and no answer is taken back (P72). `TestABadHeaderThatAStartMeetsCostsOnlyItselfAndTakesNoAnswerBack` holds that.

Waiting for the header before unwinding would be quicker. But a start cannot tell this case from a state on a branch whose headers no peer has any more, so the wait would need a timer, and would slow that recovery. It was not tried.
