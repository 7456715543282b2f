# B04. After a crash, `tessel db unwind` deleted final blocks

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node with block 90 final was killed. `db unwind --to 5` then removed the blocks and the certificate, and `finalized` fell to 5.

## Cause

It took finality from the state on disk, which after a crash is far behind the blocks.

## Fix

It asks the blocks: no height below both the saved finality and the [tip](B08-answers-from-the-past.md) can be unwound to. That covers all that the node can have reported as `finalized`.
A certificate for a block that the node does not hold, or has found invalid, can still be dropped. The tip is lowered before any block is removed, so that the node does not wait for those.

## Tests

`TestUnwindAfterACrashKeepsFinalBlocks`, which showed it, and `TestAfterAnUnwindTheNodeDoesNotWaitForItsFormerHead`.
The outside check's `offline` passes.

## Cost

Final blocks that are saved but not yet applied can no longer be unwound either.

## Review

Someone who did not write the fix read it against a lagging state, a lost log, an invalid final block and a second unwind, and found no way below a block that had been reported as final.
