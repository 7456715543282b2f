# B11. An unfinished snapshot of another chain had a valid final block judged invalid

## How it showed

A node finished a snapshot that it had begun under a wrong checkpoint, or in an earlier launch. The root was wrong, so it marked the final block invalid and halted.

## Cause

Chunks on disk were trusted as if they had been checked against the present chain. The snapshot of a wrong checkpoint was dropped only if the very next start corrected the flag, and a new node's never was.
The state did not record its genesis.

## Fix

- A snapshot is deleted with the run of headers that only a replaced checkpoint made final, and before the progress says so.
- The state's `checkpoint` file records the genesis. A state of another launch is refused with an error, and left as it is.
- A wrong root condemns a block only if this process has checked every chunk. A snapshot that was found on disk, perhaps another node's, is reported as damage and fetched again instead.

## Tests

The first cases pass: `TestBugASnapshotFromAWrongCheckpointIsBuiltOnAfterASecondRestart` and `TestBugASnapshotOfAnotherLaunchDoesNotCondemnAFinalBlock`.
`TestANewNodesSnapshotOfAWrongCheckpointGoesWithIt` and `TestASnapshotThatWasFoundOnDiskCondemnsNoBlock` fail on the old code. `state.TestAStateOfAnotherLaunchIsRefusedAndLeftAsItIs` holds the refusal.
Two tests in `state/fault_test.go` reopened a state without naming its genesis, and now name it.

## Cost

`state/` has format 5. If a final block really has a wrong root, a node that was restarted in mid-snapshot fetches the state once more before it halts.
A new node loses its unfinished snapshot if its checkpoint is changed before any certificate has been linked to it.
