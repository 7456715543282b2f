# A trial of the new feed, and of lending

The tester was a model that had written none of [the feed](lagging-subscribers.md) or [the lending](cold-queries.md). It had half an hour on a busy machine. No run gave a wrong event or answer.

## Found

| Bug | |
|---|---|
| [B3600](bugs/B3600-a-rules-record-forgot-the-forks.md) | A second rules record cost subscribers their undos |
| [B3601](bugs/B3601-undos-that-did-not-keep-their-fork.md) | Some undos did not renew their fork |
| [B3602](bugs/B3602-a-follower-gave-up-on-a-balancer.md) | A follower gave up on a balancer too soon |
| [B3603](bugs/B3603-cold-queries-took-the-disk-from-blocks.md) | One address's cold queries doubled a block's time |
| [B3604](bugs/B3604-narrow-undos-became-quadratic-after-a-repair.md) | Narrow undos were quadratic after a repair, which the journal had called no slower than before |

**What the fix of B3603 costs honest callers is not known.** At 15,000 cold queries a second and a block every 100 ms, their p99 was 58 and 100 ms before it, and 202 and 14 after.
The node shared eight cores with its neighbours and callers, and fell behind in all four runs. `RATE=20000 bench/peak.sh run` would settle it.

## The slow queries after a restart

They come from the growth of the kernel's tables of descriptors. The benchmark opens its 1,000 sockets in the process that times the queries, so it has a table that grows too.
With descriptor 4000 opened beforehand and inherited by both processes, the p99 was 6.9, 4.8, 5.3 and 16.2 ms. Without, in turn, it was 29, 53, 32 and 28 (`--depth 60 restart`, four cores each).
Growing either table alone did not help, in two runs each on two shared cores. Both programs [now grow theirs](one-reader.md#the-table-of-descriptors) when they start.

## What held

- `TestSubscribersAreExactWhileReorgsAndFinalityOvertakeThem` is new. Nine subscribers follow 20 moves of the head on real files, with large values, writes that change nothing, and a history that fails amid a page.
- `examples/mirror` of `28fb20fa` followed a new devnet through seven reorgs and 49 undos, and then equalled a scan of its 38,401 keys.
- Twenty outside jobs on subscribers and callers ran once before the fixes, and all but `balanced` passed. That one, `follower`, `forced-undo` and `one-socket` passed once after them.

## The changed tests

`TestASubscriberWhoseForkFinalityHasPassedIsToldSoAndCanResume` is as strict. It checks the undos of empty blocks, which now succeed, and still needs the refusal at the first block with a write. The others only pass on a new argument.

`shuffled.py` injects errors into `pread64`. A query that finds its bytes in the page cache now calls `preadv2`, and so meets fewer of them. That was not changed.

## Not tried

A wide undo on a cold state; thousands of slow readers; the node's memory under a flood, beyond 263 MB at its peak in B3603's runs; a disk's file system without `RWF_NOWAIT`; power cuts and real heights.
