# B1065. After a release the chain stayed stopped, if the members' nodes pinned each other

## How it showed

Report `t-signers/03`. Found by a tester (a model) on real processes. One machine of three died, and another's signer restarted. The release succeeded, and no block followed (P91, N70). The fix of B1044 caused it, and no release had it.

## Cause

A silent member counts as one that may have restarted. So the leader waited for a majority of its node's pins, one of which was on the dead machine.

## Fix

A released member says so until its next entry. If the members that answer and have restarted are no majority, it is then enough that the leader's node has heard any peer for 5 s. The other checks of a journal in doubt stay.
If a majority has really restarted, the wait for the pins stays too. The message and the runbook now name `tessel peers remove` for that.

## Tests

`TestOnlyAReleaseEndsTheWaitForPinsThatAreGone` was seen to fail without the fix. `TestAGroupCountsAsReleasedOnlyUntilItsNextEntry` holds the group's part.

## Cost

After such a release, a block that only a silent pin has is not waited for. Step 3 of the runbook leaves that to the operator.
