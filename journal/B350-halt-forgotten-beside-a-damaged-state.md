# B350. A node with a damaged state that halted at an invalid final block goes live beyond it after a restart

**Open.** If a node is given a new `Rule` while it repairs a damaged state, and halts at a final block that breaks the rule, a restart can make it go live beyond that block and answer from it. Delete the state's directory before restarting such a node.

## How it showed

In a review of [B340](B340-invalid-block-beyond-a-gap.md), in the stages' harness. An archive's state was damaged at block 60, with block 50 final, and the power was cut as the repair began.
It was started with a new `Rule`, marked block 53 as breaking that, and halted at block 52 when block 60 became final. At the next start it was live at block 60, with block 53 still marked invalid.

It does so with and without a checkpoint, and also with `recovery/search.go` as it was before B340's fix. If block 54 is lost too, the head goes to block 53, and on to block 60 once block 54 is supplied; 11 of the first cuts showed the head at block 53.
With the state deleted before either start, the node halts as it should. Real processes were not tried.

## Cause

Not traced. `search.run` calls `invalidAhead` only if a snapshot is due, and here the base stays at block 0. So the likely cause is that the use of the damaged state's remains moves the state over final blocks without looking at their marks.

## Fix

None has been tried yet. To try: look for an invalid final block at every start, before the remains are used.

## Tests

`TestBugARestartDoesNotPassAnInvalidFinalBlockBesideADamagedState` is expected to fail.
