# B955. A young node overlooks the loss of its log if `blocks.tail` is damaged too

## How it showed

Found by a tester of the fix of [B924](B924-young-node-without-its-blocks.md), on real processes. It also shows without that fix, in 3 runs of 3 either way.
A node was killed in its first life. One bit of `blocks.tail` was flipped, and its only log was emptied. It logged no error, and answered at block 0. `tessel db check` said that nothing was damaged, also with `--repair`.

That happened at each of six ages from 5 to 200 s, the last with its head at 100 and block 92 final. It also happened with an empty tail, with a log of zeros or cut to 200 bytes, and with the tail, the stamps and `state/` deleted.
The loss was reported if only one of the two files was harmed, after a clean stop, and in a second life.

With `--allow-stale-start` it answered below its former head. That broke P12, P13 and P19.

## Cause

`compareTail` took an unusable tail for damage only if the manifest listed a page, or the log had a sound batch. A node has no page until it ends a log with blocks in it, and its state on disk was still at block 0.
So a second life showed it too, if the first had saved no block. `compareStamps` and `compareWitness` ask only whether the tail exists.

## Fix

A first start saves the tail, by a rename, before any log or manifest. So an unusable tail beside either is damage, whatever they hold.
To ask only for a manifest was not enough: a node that had lost that too, and its other log, still answered too low.

## Tests

- `TestAYoungNodeNoticesAnEmptyLogBesideADamagedTail` was expected to fail, and passes with the same steps. `TestAYoungNodeNoticesAnEmptyLogBesideASoundTail` is its control.
- `TestAStartThatIsCutShortForgetsNoDamagedTailOfAYoungNode` cuts the start that finds the loss before each durable write, with and without a manifest.
- `TestNoTwoOrThreeHarmsTakeBackAnAnswerOfAYoungNode` empties every two files of the store, after eight kinds of first and second life. After one it deletes or empties every two or three.

All but the control fail without the fix. The tests of first starts that are cut short once or twice, at every write, still find no false alarm.

With `-all-harms` the last test also takes the state's files, and cuts, flips and zeroes. On a simulated disk, none of its 22,344 pairs and 91,200 triples of harms took an answer back.
Nor did any of 20,656 ways to delete or empty four or more files of the store, in a first life and in a second. None of these puts back an older copy, for which see [B08](B08-answers-from-the-past.md).

On real processes the case above answered too low in 3 runs of 3 without the fix, and in none of 3 with it. Of the 128 kinds of damage in [the review of B924](B924-young-node-without-its-blocks.md#review), 29 did so before, and now two.
Those leave no file of the store or the state, so the node cannot be told from a new one.
After 202 first starts with a kill, `ENOSPC` or a tiny disk, of which not all were cut short, each next start reached the tip and reported no damage.

## Cost

A young node whose tail is damaged now says so, and after a loss waits as an older node does.

## Review

By a tester who did not write the fix. The three tests fail without it, and the one that was marked has the same steps. On real processes the original case was reported, and the node refused queries, in 3 runs of 3.

No false alarm was found in 693 sound young directories, on real processes. Each had one to three faults: 356 tools sent a signal, 336 run with a kill or `ENOSPC` set for one system call, and 332 on a nearly full disk. In 360 more, three tools and a node were started at once.
Not every fault struck. No program reported damage, and each node then reached the tip. Power cuts were not tried on real processes.

In earlier trials of first starts, some new nodes were not at the tip after 8 s. That comes from peers that had just been killed, and not from the disk or from shared addresses.
Four nodes at a time were started afresh beside one sound peer, and ended as soon as they had its eight blocks:

| Addresses | Ended by | Starts | Over 8 s | Longest |
|---|---|---|---|---|
| the same four | `SIGKILL` | 249 | 15 | 11.5 s |
| each its own | `SIGKILL` | 166 | 8 | 13.8 s |
| the same four | `SIGTERM` | 398 | 0 | 2.2 s |

A killed peer stays connected for about 8 s, and claims the blocks. The slow nodes that were looked at had asked such peers, and waited for each request to time out. All reached the tip, so no promise is broken.
