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

`TestBugARestartDoesNotPassAnInvalidFinalBlockBesideADamagedState` is the first case. It failed, and passes.

## Cost

A start reads the index of those blocks, which are usually few. Not measured.
