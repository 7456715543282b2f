# The tip on a state far larger than memory

All figures are from one real node, seed 1, on about 21 GB of keys and values with 1,080 MB of memory, page cache included.
The runs are in `d759740e:results/one-node.md`. Those on this page had 4 neighbours, on four cores of a shared machine.

## The problem

Every figure for the tip had been for a state in the page cache. The first cold run (fb2c16f) took **2.75 disk reads a write**, against a limit of 1.5.
On a disk of 16,000 reads a second a whole block then took 438 ms after its last byte. A write read its page, its bucket's patch and the bucket, one after the other.
The cleaner read each record that it moved by itself.

## What was changed

| Read | Options | Chosen |
|---|---|---|
| The page | Pages had an eighth of the container, and needed over half of it. A smaller ref would save an eighth. Buckets of 96 entries would make each rewrite 10 KB | Buckets of 48, which halves the pages at this size. The state gets five eighths of `--memory`, and at the tip seven eighths of that may be pages. About nine pages in ten then fit |
| The patch | Every patch is read once, by the next write or by the cleaner, so reads a write are one plus the share of writes that make a patch. With no patches a block would write 19 MB before any cleaning (on paper) | In a cold state a patch must be a 48th of its bucket, not a third. Buckets that were written in the last few blocks keep the old rule, since they are cached |
| The cleaner's | | It has the kernel read its stretch of the log in long requests, before it takes the lock that blocks need |

| | reads a write | written a block |
|---|---|---|
| before | 2.75 | 11 MB, in a run without a checkpoint |
| patches of a 32nd | 1.54 to 1.57 | 23 MB, and 31 with a checkpoint in 40 blocks |
| **of a 48th** | 1.46 to 1.49, and 1.38 to 1.40 on a state with less garbage to clean | 40 to 45 MB with checkpoints |

**The price is writing: up to four times as much**, or 1.9 TB a day if every block is full. A quarter of it is checkpoints of the pages.
An operator whose disk wears out sooner than it runs out of reads would want the old rule, and has no setting for it.

Pages could not simply be given more room, because a long window copies them all while the head keeps the old ones. So an update of many writes keeps only
what fits beside the head's pages, and later blocks read the rest back in (`memory.go`). The sum of the two is within the budget, as it was.

Reads were already issued together, a task at a time; now pages that are not in memory are too. Checkpoints of 335 MB took half a second, and fell between blocks.
At the full size one would last for several blocks, which has not been run.

## Cleaning that lands in a block

A block paid for cleaning whenever 32 MB were due. With cold rewriting, a streamed block's own speculation owes that much before the cleaner has had a turn.
One streamed block in 40 took 40 ms, against a median of 9; this was the suspect, and was not traced. Only what was due before the last block now counts, and a step is 2 MB and not 4.
The p99 has since been 14 to 19 ms.

Ageing the state with blocks back to back showed the opposite fault: a block paid for at most 32 times its diff, which a cold block exceeds. The log grew from 1.42 to 1.68 times the live data, and had not stopped.
The bound is now eight times as high on a cold state, and a test holds it.

## Pointers in plain sight

Pages were allocated as plain words, so that the collector would not read them. That is gone. The collector now takes about 9 ms a block on 3 GB of state, where
[about 6 to 7](state-storage.md#making-it-fast) had been measured, and 33 ms on the cold one, all between blocks. At the full size a collection would take about a second of four cores.
If that matters, the bottom pages should get a type that really has no pointers. That was not built.

## Wrong guesses

- **That latency would be the trouble.** On an uncapped virtual disk even the old code met it, because most of a block is applied while the rest arrives. Only the count of reads missed.
- **That reads would fall to 1.35.** Rewriting more means cleaning more, and the cleaner also meets patches and pages that are not in memory.
- **That fewer tasks in the cleaner and fewer needless hints to the kernel would lower the CPU on 3 GB.** Both showed in the profile. Together with larger buckets and the collector's extra work, they changed nothing: 255 ms before, and 252 after.
