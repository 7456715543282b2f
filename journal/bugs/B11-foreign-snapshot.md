# B11. An unfinished snapshot of another chain had a valid final block judged invalid

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node finished a snapshot that it had begun under a wrong checkpoint, or in an earlier launch. The root was wrong, so it marked the final block invalid and halted.

## Cause

Chunks on disk were trusted as if they had been checked against the present chain. The snapshot of a wrong checkpoint was dropped only if the very next start corrected the flag, and a new node's never was.
The state did not record its genesis.

## Fix

- A snapshot is deleted with the run of headers that only a replaced checkpoint made final, and before the progress says so.
- The state's `checkpoint` file records the genesis. A state of another launch is refused with an error, and left as it is.
- A wrong root condemns a block only if this process has checked every chunk. A snapshot that was found on disk, perhaps another node's, is reported as damage and fetched again instead.

## Tests

The first cases pass: `TestASnapshotFromAWrongCheckpointIsNotBuiltOnAfterASecondRestart` and `TestASnapshotOfAnotherLaunchDoesNotCondemnAFinalBlock`.
`TestANewNodesSnapshotOfAWrongCheckpointGoesWithIt` and `TestASnapshotThatWasFoundOnDiskCondemnsNoBlock` fail on the old code. `state.TestAStateOfAnotherLaunchIsRefusedAndLeftAsItIs` holds the refusal.
Two tests in `state/fault_test.go` reopened a state without naming its genesis, and now name it.

## Cost

`state/` has format 5. If a final block really has a wrong root, a node that was restarted in mid-snapshot fetches the state once more before it halts.
A new node loses its unfinished snapshot if its checkpoint is changed before any certificate has been linked to it.

## Review

Someone who did not write the fix tried to break it.

- A state of another launch ended the node with code 1, so a supervisor would start it for ever. It is now 78: `e2e.TestAStateOfAnotherLaunchIsAWrongSetting`.
- The salvage of [B58](B58-repairs-of-the-state.md) does not keep a wrong root from ever being judged: `TestAFinalBlockWithAWrongRootStillHaltsANodeThatRestartedInItsSnapshot` passed at once.
- A directory of `f1f1ff0`, with formats 3 and 4, is refused with 78 by the node and by `db stats`, `db check` and `db check --repair`, and no byte of it changes. So is its `state/` alone, by the node.
- The two tests in `state/fault_test.go` only name the genesis that they had written, and are as strict as before.
