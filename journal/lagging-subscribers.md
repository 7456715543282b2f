# Serving subscribers by block, and undos from the state's history

All figures are of a real node, by `bench/subscribers`, which checks every event. The state was small and in the page cache. Other work kept the machine's other cores busy, and like runs differ by up to half.

## The problem

A thousand subscribers with different filters took 101 s to follow a reorg of 40 full blocks, and never caught up after a restart that missed 60. The undos of 261 blocks of 30,000 writes took 19 minutes.

- The cache holds a dozen diffs. Subscribers who were spread over more blocks read, hashed and sorted a megabyte for each event of two keys, and being slow kept them spread.
- An undo was worked out by walking the removed branch down to the fork: once for each filter, and again for each 4 MiB of undo. That is quadratic in the depth.

## Who reads which diff

| Option | |
|---|---|
| A larger cache, or only each block's Bloom filter | It moves the cliff. Popular keys are in every block, and prefixes pass no Bloom filter. Not built |
| Match each diff for all who lag, into a buffer of their own | A wide filter fills its buffer in one block. Not built |
| Wait in a group for each block, lowest block first | One subscriber who resumes from yesterday holds up all the others. Not built |
| **The same, with the longest total wait first** | Chosen. It is the rule of on-demand broadcast. A crowd moves quickest and gathers up those ahead of it, and nobody starves |

An address's subscribers together weigh about as much as one. The reads have a class of their own in the scheduler, since one address's debt must not hold up a group, and they count as heavy work.
A diff is kept for its group until all have taken it, and no more is read while 4 MiB are kept so. Otherwise a long queue for the workers would let it be pushed out unused.

**A wrong guess:** that equal weights are fair. A slow reader needs its diff again for each 64 KiB. Beside 300 of those, spread over 150 blocks, three quick subscribers were still behind 15 s after a restart.
A wait amid an event now weighs a thirty-second, and the last four blocks skip the queue. The three were then at the tip in 3.2 s (two cores with the clients, one run each).

## Undo

The state already has, for each block above finality, a sorted table of the leaves that it replaced. It now keeps a removed branch's tables for as long as it keeps the fork, which costs the tip nothing.
An undo is then a look-up for each key, whatever the depth. Its changes come in the order of their paths, so that a wide one reads the table from end to end.

An index of the branch in the feed would have taken 100 MB for 12 million writes, and a read at the fork for each new key. It was not built.

A state that has been repaired or rebuilt lacks those tables. The walk stays for that case, one page at a time. It is [quadratic for a wide filter](bugs/B3604-narrow-undos-became-quadratic-after-a-repair.md).

The search for the fork, which only reads headers, is shared without a lock: each subscriber notes how far it has come, and goes on from the furthest.

## Each change's gain

| A reorg of 40 full blocks | Before | After | |
|---|---|---|---|
| Groups, and undos from the history | not at the tip in 25 s, and 116 s of CPU | 0.74 s, and 3.0 | six cores |
| Events that are due together share packets (`MSG_MORE`), and the status leaves out ages | 3.0 s of CPU | 1.9 | six cores |
| A small undo stays with its event, and out of the shared cache | 22.4 s of CPU | 18.8 | 6,000 subscribers, two cores |
| A core is left idle once a millisecond | 6 to 10; 25 to 36 | 6 to 8; 25 to 27 | not kept. Queries at p99 in ms, in a reorg and in a restart, three runs each |
| Hex by four bytes at a time | 286 ns for 200 bytes | 175 | not kept: a twenty-fifth of a wide crowd's CPU. "Spell hex four bytes at a time" is reverted |

The first three rows are one run each. The fourth was a wrong guess: Go polls the network only when a core has nothing to run, or else every 10 ms, and notifications may have every core.
Its runs also had the third change. "Let a core look for input now and then while notifications have all of them" is reverted.

[results/one-node.md](../results/one-node.md#a-cold-state) has the figures as they stand.

## What stands in the way

- An event of a narrow filter costs 20 to 40 µs, most of it in waking its goroutine on a cold cache, in the kernel, and in reading a popular value again for each subscriber. So the time is in proportion to subscribers times blocks.
- While a thousand subscribers connect to a restarted node, a few queries take about 30 ms in every run. They do so after a restart that missed one block too, so it is not the catching up. Growing the table of descriptors stalls a process for as long, but growing it beforehand did not help (three pairs of runs on two cores). [It does](trial-of-subscribers.md#the-slow-queries-after-a-restart) if the benchmark's is grown too.
- Slow readers who are spread over many blocks keep up to two workers reading diffs. A diff is checked by one hash, so no part of it can be read alone.
- Nothing here was run on a state larger than memory. There a wide undo costs a read of the disk for each value that an earlier block wrote and the sweep has not moved.
