# B1123. After `blocks/` was restored, a rival branch made a node delete its state and go live below its former finality

## How it showed

Report `leads/05`. Found by a tester (a model), on real processes. Block 100 had been final, and `blocks/` came back from when 90 was. A heavier branch forked at 95 (P13, P36).

## Cause

The state could not go back to the fork. Recovery found no damage, concluded that the state was unfit, and emptied it. But the state forgets only what is final, so it was the one witness that the branch is ruled out.

## Fix

The applier does not begin on a branch that forks below the state's oldest block, and says so. A certificate decides. Marking the branch dead was rejected: a certificate for it would then halt the node with a false reason. See also [B1126](B1126-state-emptied-on-an-inference.md).

## Tests

`TestAForkBelowWhatTheStateHadAsFinalWaitsForACertificate`. It was seen to fail without the fix.

## Cost

Such a node may refuse queries until a peer has sent the certificate again.
