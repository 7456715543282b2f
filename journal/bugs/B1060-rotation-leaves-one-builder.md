# B1060. A rotation by the runbook left one member that could build

## How it showed

Report `t-group/02`. Found by a tester (a model) on real processes. The standbys had only the new key, and the leader died before its height. Nothing was confirmed (P91), and the status had named no problem (N64).

## Cause

A signer held one key, and only a leader compared that with the genesis.

## Fix

`Config.NextKey` is a second one, and the genesis chooses between them by height. The runbook gives both to every member. A standby makes the leader's check for the next block, so the status names one that lacks its key.

## Tests

`TestASignerWithBothKeysBuildsAcrossARotation`, and `TestAStandbyThatLacksTheNextBlocksKeySaysSo`, which failed before the fix.

## Cost

Standbys with only the new key still take over at its height, but the status names them until then. A script that waits for a healthy status between their restarts must give them both keys.
