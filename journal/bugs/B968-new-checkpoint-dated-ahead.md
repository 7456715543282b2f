# B968. A new checkpoint that is dated ahead passes for a new block

## How it showed

Found by a tester who reviewed [B940](B940-saved-head-dated-ahead.md), on real processes, in 2 runs of 2. Twenty blocks were dated two minutes ahead, and the chain stopped. A node that had ten of them was started with the twentieth as its `--checkpoint`.
It went live at that very block, passed `/readyz`, and answered with `stale: false` under `maxAgeMs: 1000`. Promise 3 wants a head that was signed after the start.
With right dates it stayed `syncing`, and so did a node on an empty directory.

## Cause

`liveness.DateStart` takes the highest final block before `finality.Resume` has added a checkpoint that the directory had not seen.

## Fix

It takes the higher of that block and the checkpoint.

## Tests

`TestBugANewCheckpointThatIsDatedAheadPassesForANewBlock` fails without the fix. `TestRightlyDatedBlocksFromBeforeAStartAreNotNew` is its control.
On real processes, once each: the node of the case above stayed `syncing`, and one block was still enough after a mistyped checkpoint had been withdrawn.

## Cost

None.

## Review

By a tester who did not write the fix. Nothing broke. The case above stayed `syncing` on real processes (one run), and the test fails without the fix.
The fix adds no refusal of its own, as a node never answers below its checkpoint, and no block at or below one can be newer than the start (read).
