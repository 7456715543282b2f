# B955. A young node overlooks the loss of its log if `blocks.tail` is damaged too

**Open.** It reports nothing, and with `--allow-stale-start` answers below its former head.

## How it showed

Found by a tester of the fix of [B924](B924-young-node-without-its-blocks.md), on real processes. It also shows without that fix, in 3 runs of 3 either way.
A node was killed in its first life. One bit of `blocks.tail` was flipped, and its only log was emptied. It logged no error, and answered at block 0. `tessel db check` said that nothing was damaged, also with `--repair`.

That happened at each of six ages from 5 to 200 s, the last with its head at 100 and block 92 final. It also happened with an empty tail, with a log of zeros or cut to 200 bytes, and with the tail, the stamps and `state/` deleted.
The loss was reported if only one of the two files was harmed, after a clean stop, and in a second life.

This breaks P12, P13 and P19.

## Cause

`compareTail` takes an unusable tail for damage only if the manifest lists a page, or the log has a sound batch. A node has no page until it ends its first log, and its state on disk was still at block 0.
`compareStamps` and `compareWitness` ask only whether the tail exists.

## Fix

None yet. A first start saves the tail before the manifest, so any manifest beside an unusable tail could count as a loss.
A build with `m.Next > 0` for `len(m.Pages) > 0` in `compareTail` passed the test below. On real processes it gave no such answer for any of the 27 kinds of damage that had shown this.

## Tests

`TestBugAYoungNodeOverlooksAnEmptyLogBesideADamagedTail` is expected to fail. `TestAYoungNodeNoticesAnEmptyLogBesideASoundTail` is its control.

## Cost

None.
