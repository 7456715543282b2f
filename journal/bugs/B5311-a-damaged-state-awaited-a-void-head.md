# B5311. A state without its undo history waited for a void head to become final

**Fixed.** A revocation took such a node at least 30 s longer.

## How it showed

A model, as a tester, saw it in [the trial of the rules record](../trial-of-the-rules-record.md) (K27).

## Cause

A state that can be read only at its head waits for that to become final before it is replaced, whatever had become of the block.

## Fix

If a change of keys has dropped that block, the node looks for a replacement at once. It still keeps the old state until the new one is checked.

## Tests

`stages.TestAStateThatCannotUndoAVoidHeadDoesNotWaitForItToBeFinal`, which failed before.

## Cost

None. The node refuses queries while it builds or fetches its state again, which was not timed on a large one.
