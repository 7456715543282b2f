# B1610. A member that was closed after an undecided block never told its caller that it had committed

## How it showed

A developer (a model) ran the rest of the lone signer's tests against a member. `Seal` gave `ErrUndecided`, the sequencer was closed and opened again, and it built on that block without passing it to `Replayed` (P91).
A tester (a model) found the same on real processes, after a SIGTERM amid a commit (`t-ops/01`).

## Cause

A member replays only the blocks that its state lacks. `Lead` takes back those that the caller has not heard of, but `Close` saved the state with them.

## Fix

`Close` takes them back too.

## Tests

`TestAMemberThatIsClosedBeforeItsCallerHearsOfABlockTellsOfItWhenOpened` was seen to fail without the fix. So were `TestOpenTellsOfABlockThatReachedTheJournalThoughSealFailed` and `TestOpenTellsOfABlockThatAFailedOpenHandedOver`, in a group.

## Cost

None. A process that is killed may still have saved such a block in its state. Its caller learns of that from `Head`, or through its `Engine`.
