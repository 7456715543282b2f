# Replaying a state that is fifty times its memory

All figures are from one machine, seed 1. "Shared" is the 32-core Xeon, with six cores kept free but a disk that others used; "quiet" is the EPYC. Byte counts are
exact on both. Memory was limited by a cgroup, **page cache included**. The runs are in `d759740e:results/state.md`.

## The problem

A window of final blocks visits each bucket once, so it pays when it has several writes for each. One that must fit in memory has ever fewer as the state grows:
at fifty times the memory, replay read 6.5 KB and wrote 1 KB for each write, in reads of a few kilobytes. That made 10 to 18 hours at full size, for a goal of 4.

## Options

| option | |
|---|---|
| Spill all history by prefix, and build each part of the tree once | On paper the cheapest: each byte is written twice and read once. But it needs every diff on disk (1.6 times the state), cannot start before the download ends, and has no head until the end. Not built |
| No spill: read the window's diffs back from the block store once for each prefix | Thirty passes are 4 KB and thirty key hashes for each write. Not built |
| Check the roots in a dry pass, then write in a second, trimming the log as it goes | Needs no room for two versions of the tree, but reads the state twice for each window. Not built |
| One file for each prefix | The window's size must be known beforehand, and one hot key makes a file that does not fit in memory. Not built |
| **Sorted runs in one file, and windows that are a share of the state** | chosen |

A run is some consecutive blocks, sorted by the first ten bits of the path. The pass goes down the tree until a subtree's stretch of every run fits in memory, loads that, and is from there the ordinary update.
If a few keys get all the writing it takes the runs a few at a time and joins the timelines end to end, so nothing that a sequencer signs makes a load too large.

| 60,000 blocks, 2 GB of state, 230 MB, shared | time | CPU | read | written | peak disk |
|---|---|---|---|---|---|
| windows in memory (`--no-spill`) | 359 s | 882 s | 183 GB | 25.8 GB | 3.2 GB |
| spilled, as first written (745e177) | 82 s | 232 s | 32 GB | 12.8 GB | 3.5 GB |

## How large a window

A window costs one reading of the state, so with windows of a fixed share the whole replay reads a fixed multiple of the final state. Time wants a large share. Disk wants a small one: until the window ends
the old tree must stay, to fall back on at a wrong root or a power cut, and with the spill and two windows' blocks that is about eight times the window's diffs. A quarter of the state would
take over three times the state at the end, where the limit is two.

The limit is on the final size, though, and most of the way there is room. So a window is a quarter of the state at first, and shrinks to a seventeenth. The last third of the blocks then costs nearly half of the time. A fixed
seventeenth would, by arithmetic, read twice as much in all. The final size is a guess from the lesser of the last window's growth and the average, so a state that stops growing gets small windows.

A window takes whatever is saved when it starts. Where the link is the limit, windows therefore stay just large enough to keep up with it.

## The disk wanted long reads

With the page cache counted, even `catchup-genesis` no longer had its state in memory, and the store alone took 110 s of its 120. The disk was busy with two million requests of 16 KB.

| 30,000 blocks, 175 to 190 MB, shared, one run each | requests | time | CPU | |
|---|---|---|---|---|
| as first written | 950,000 of 16 KB | 47 s | 130 s | |
| tasks of 640 writes, not 160 | 657,000 of 24 KB | 49 s | 173 s | |
| hints to the kernel that bridge 64 KB, not 8 (7b09bcd) | 660,000 of 24 KB | 40 s | 103 s | replaced |
| both | 366,000 of 45 KB | 46 s | 166 s | |
| both, and a quarter more garbage left in the log | 595,000 of 36 KB | 52 s | 178 s | writes 6% less, reads 30% more |
| **tasks started in path order, and the log read ahead in extents** | 368,000 of 52 KB | 35 s | 96 s | kept |
| **and a large window does its own cleaning** (102369d) | 415,000 of 48 KB | 30 s | 94 s | kept |

Sixty-four goroutines had each worked through a part of the tree, so the log was 64 streams shuffled together. Now one goroutine starts the tasks from left to right, each window's records lie in path order,
and the next window reads a few forward scans. It reads a fifth more bytes, being garbage in the extents. Windows in memory gain as much: the store alone on `catchup-genesis` went from 110 s to 79, and with the cleaning to 77 and 10% less writing.

That first cost the tip 1 ms in 17, in each of four alternations. Sixteen tasks were taking their buffers while only four could run, so the buffers were cold. Taken when a task starts to run, no difference shows.

## What else had to change

- **Long timelines.** Near the root a timeline has a moment for each of 700,000 blocks. Merging two in a circuit takes about 200 bytes a moment, and directly 80 (`history.go`).
- **Headers.** The stages hold those of two windows. With 700,000 tiny blocks a window, that was 0.6 to 1.1 GB, and moving the head kept the policies' goroutine for 0.4 s.
- **Restarts.** A node opened its RPC port only after replaying all that it had saved, which would now be half an hour of silence. An empty file records that the head cannot have fallen (`resume.go`).
- **Pruning** followed the bytes saved, so the last two windows' blocks would have stayed for hours at the tip. It now takes a step at every commit while there is a backlog.
- **Reading diffs back** was on one core, and is on several. We did not measure that apart.
- **Importing a snapshot** ran at 125 MB/s, the speed of the link itself, because a chunk lands in one empty bucket and that was one task. Split first, it runs at 235.

## Wrong guesses, and bugs

- **That the spill was the whole remedy.** It cut the bytes to a fifth, and left the time bound by the number of requests.
- **That larger tasks would help.** They made longer reads and cost a third more CPU.
- **That the node knew its memory.** The first real node in a cgroup of 400 MB was killed after 13 s, before any spill: Go's soft limit was 520. The node now reads its cgroup's limit. The same scenario and seed then passed.
- **That go-ethereum's trie does 20,000 writes a second.** That was on a loaded machine. On four cores of its own it does twice that, so the margin that we had reported was too good.
- **That replay's CPU grows with the state.** It doubled across the first three sizes. The benchmark's own heap limit was below its live heap; with a node's limit it is flat.
- The naive model never merged a long timeline that holds a lone key, which we learnt by breaking that case on purpose. Twenty other deliberate breaks were caught.

The blocks above finality were applied one by one, until they too [became a window](backlog.md).

## Not tried

1. Sorting the next window while this one is applied, or as its blocks arrive, which would also save reading them back.
2. Freeing the spill as the pass moves on. It is an eighth of a window's disk.
