# B1610. A member that was closed after an undecided block never told its caller that it had committed

## How it showed

A developer (a model) ran the rest of the lone signer's tests against a member. `Seal` gave `ErrUndecided`, the sequencer was closed and opened again, and it built on that block without passing it to `Replayed` (P91).
A tester (a model) found the same on real processes, after a SIGTERM amid a commit (`t-ops/01`).
A developer then showed it on real processes after a SIGKILL, in 2 of 2 tries in which finality had the state saved meanwhile.

## Cause

A member replays only the blocks that its state lacks. `Lead` takes back those that the caller has not heard of, but `Close` saved the state with them.

## Fix

`Close` takes them back too.

A kill leaves no time for that, and the state may be saved at any moment. So a member with `Replayed` keeps an empty file, `UNCLOSED`, in its `Dir` while it is open.
If `Open` finds that, it takes back the state's last nine entries, which is as many as can be under way between two calls of `Lead`. To do so at every start would have replayed blocks twice after a clean stop too.

## Tests

`TestAMemberThatIsClosedBeforeItsCallerHearsOfABlockTellsOfItWhenOpened` and `TestAMemberThatIsKilledBeforeItsCallerHearsOfBlocksTellsOfThemWhenOpened` were seen to fail without the fix. So were `TestOpenTellsOfABlockThatReachedTheJournalThoughSealFailed` and `TestOpenTellsOfABlockThatAFailedOpenHandedOver`, in a group.

## Cost

After a crash, `Replayed` hears again of up to nine more entries than it did. Blocks that the saved state holds as final, or that an emptied journal lacks, are not taken back. The caller learns of those from `Head`, or through its `Engine`.
