# B350. A node with a damaged state that halted at an invalid final block went live beyond it after a restart

## How it showed

Found by a reviewer of the fix of B340.

In a review of [B340](B340-invalid-block-beyond-a-gap.md), in the stages' harness. An archive's state was damaged at block 60, with block 50 final, and the power was cut as the repair began.
It was started with a new `Rule`, marked block 53 as breaking that, and halted at block 52 when block 60 became final. At the next start it was live at block 60, with block 53 still marked invalid.

It did so with and without a checkpoint, and also with `recovery/search.go` as it was before B340's fix. If block 54 is lost too, the head goes to block 53, and on to block 60 once block 54 is supplied; 11 of the first cuts showed the head at block 53.
With the state deleted before either start, the node halts as it should. Real processes were not tried.

## Cause

The node had undone its state from block 60 to 52, but only in memory. The next start found the state on disk at block 60, which was final by then, and took every final block below a state for valid.

## Fix

Every start looks for an invalid mark among the final blocks that the state has passed but that were never recorded as applied. It undoes the state until there is none, and replay then halts at that block.

## Tests

`TestARestartDoesNotPassAnInvalidFinalBlockBesideADamagedState` is the first case. It failed, and passes.

## Cost

A start reads the index of those blocks, which are usually few. Not measured.

## Review

Someone who did not write the fix read it, and cut the power at every durable write of a start with the new rule, with two more starts after each cut. The state was sound, or had lost an undo file or a tree file; or block 52, 53 or 54 was lost; or block 54 and the undo file were.
Each was tried with and without a checkpoint, and with block 53, 56 or 60 final. No start left the head at or above block 53. The node halted every time, except while nobody supplied the lost block 53, when it refused queries at block 52.
