# B5504. A group whose leaders kept failing looked healthy, and a member with a hung key was offered the lead again

**Fixed.** The status names a program that keeps giving up the lead. A member that has failed as the leader is unfit until its key has signed.

## How it showed

A model, as a tester, saw the first in `evm/10`: the lead went round for minutes, no block came, and `tessel group status` exited with 0.
The second is K12, which a model found as a reviewer: a near member whose key hangs stopped the chain for 8 s at each offer of the lead.

## Cause

A standby showed only its own failures to follow. `PassLead` left no trace, and a key was tried only by a leader.

## Fix

A member whose program has passed the lead twice, with no block confirmed meanwhile, cannot build, until a block comes or for two minutes.
After a failure or a hung step, [a member has its key sign the tip again](../../sequencer/keytrial.go), which gives only the signature that the tip has. No member is offered the lead while it is unfit.

## Tests

`TestTheStatusNamesProgramsThatKeepGivingUpTheLead` and `TestAMemberWhoseKeyHasFailedIsUnfitUntilThatSignsAgain`, on a fake clock, were seen to fail without the fixes. A key that hangs within `Seal` holds a lock, which stops that clock, so the test has it fail there and hang afterwards.

## Cost

A key gets one more request after each such failure, and four a second while it refuses. A key that has never been tried, as after a restart, still stops the chain for 8 s once if it hangs.
