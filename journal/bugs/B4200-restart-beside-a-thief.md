# B4200. Signers that restart beside a thief give up their confirmed blocks for the thief's

**Open.** If the sequencer's key is stolen, and a majority or a lone signer then restarts, the signers take the thief's heavier branch for their own. A watcher then makes it final, and no record undoes that. Stop the watcher first, as [the runbook](../../docs/keys.md#revoke-a-stolen-key) says.

Kind: data. Promise: P91.

## How it showed

Two testers (models) saw it on real processes, in [the trials of stolen keys](../second-trial-of-stolen-keys.md). A third wrote the test, in which the signers settle a thief's rival of a block that they had confirmed. They should stop, and name it.
By reading, two restarts among five are enough, if the leader is one of them and has not heard a third member since.

## Cause

Restarted signers may be on old disks, so they carry on from blocks that their journal lacks. A thief's blocks look the same.

## What a fix would cost

They could stop and ask, which signs no rival either. But a restored group would then need an operator, where it now goes on by itself.
Or they could carry on, and settle nothing above the fork until an operator agrees. Neither was built.

## Test

`TestRestartedSignersSettleNoThiefsRivalOfTheirConfirmedBlock`.
