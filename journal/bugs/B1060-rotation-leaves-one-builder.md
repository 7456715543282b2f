# B1060. A rotation by the runbook left one member that could build

**Partly open.** The status does not name a standby that lacks the next block's key.

## How it showed

Report `t-group/02`. Found by a tester (a model) on real processes. The standbys had only the new key, and the leader died before its height. Nothing was confirmed (P91).

## Cause

A signer held one key.

## Fix

`Config.NextKey` is a second one, and the genesis chooses between them by height. The runbook gives both to every member.
The status was left as it is, since the released runbook restarts each standby with only the new key, and waits for a healthy status between them.

## Tests

`TestASignerWithBothKeysBuildsAcrossARotation` needs the new setting. `TestAStandbyThatLacksTheNextBlocksKeySaysSo` is expected to fail.

## Cost

None.
