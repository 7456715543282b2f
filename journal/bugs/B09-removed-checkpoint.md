# B09. A removed checkpoint came back at the next start

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node was started with a mistyped checkpoint, and then without one. It replayed from block 0. At its next start the head was 0, and it waited for the mistyped block for ever.

## Cause

The progress was fitted to the new flag in memory, and saved only when a certificate came. By the next start there were blocks, so the old checkpoint counted as built on.

## Fix

`recovery.ReadProgress` commits a change of checkpoint before anything else runs. Its three rules are at the top of `recovery/progress.go`.
A checkpoint on which no state was built is now forgotten even if headers had been linked to it; those stay final, and are not fetched again.

Once a node has saved a lost branch's blocks as final under a checkpoint, it has built on it. It halts when a certificate contradicts them, as for any two final blocks that conflict, and needs an empty directory.

## Tests

The first cases pass: `stages.TestARemovedCheckpointDoesNotComeBackAtTheNextStart` and `node.TestACheckpointThatWasTakenBackDoesNotCostTheHeadAtTheNextStart`.
`stages.TestACheckpointOnWhichNothingWasBuiltIsForgotten` fails on the old code.

## Cost

One commit at a start with another checkpoint.

## Review

Someone who did not write the fix tried to break it, with checkpoints on real branches that had lost. It broke, and was mended:

- A wrong checkpoint that had only been linked could not be taken back, and the node stayed halted for good. Now the headers that the head has not reached, and that nothing else makes final,
  are split off and forgotten, with any snapshot of them. Saved payloads stay, and what was reported as finalized stays so.
- A node that had already halted went on to link that checkpoint and to build on it. A run that the one above contradicts is no longer joined to the node's chain.

`internal/stages/changed_terms_test.go` holds these, with power cuts. `TestCheckpointsOnLostBranchesLeaveANodeThatReachesTheTip` found three of the cases, and now passes 4,000 seeds.
The cost: if a true checkpoint is raised or removed before any certificate at or above it has been linked, all but 4,096 of the headers that only it made final are fetched again.

A second reviewer tried to break those repairs, and those in [B07](B07-unchecked-checkpoint.md), and found no fault. Checkpoints up to 40 blocks along a lost branch pass 1,000 seeds (`TestCheckpointsFarUpLostBranchesLeaveANodeThatReachesTheTip`).
In a single trial, a linked branch of 9,000 headers with a few saved payloads was taken back with a power cut at nine points; each time the node reached the tip, and no block of that branch was left.
