# B09. A removed checkpoint came back at the next start

## How it showed

A node was started with a mistyped checkpoint, and then without one. It replayed from block 0. At its next start the head was 0, and it waited for the mistyped block for ever.

## Cause

The progress was fitted to the new flag in memory, and saved only when a certificate came. By the next start there were blocks, so the old checkpoint counted as built on.

## Fix

`recovery.ReadProgress` commits a change of checkpoint before anything else runs. Its three rules are at the top of `recovery/progress.go`.
A checkpoint on which no state was built is now forgotten even if headers had been linked to it; those stay final, and are not fetched again.

One case is unchanged: a wrong checkpoint that has been linked to the chain of a node with a state counts as built on. The node halts when the true chain contradicts it, and needs `tessel db unwind` or an empty directory.

## Tests

The first cases pass: `stages.TestBugARemovedCheckpointComesBackAtTheNextStart` and `node.TestBugACheckpointThatWasTakenBackCostsTheHeadAtTheNextStart`.
`stages.TestACheckpointOnWhichNothingWasBuiltIsForgotten` fails on the old code.

## Cost

One commit at a start with another checkpoint.
