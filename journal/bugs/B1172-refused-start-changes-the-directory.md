# B1172. A start that was refused left a directory that the old release called damaged

## How it showed

Reports `tools/10` and `leads/03`, by two testers (models), and known before as `K56`. After exit 73 for want of disk, or 78 for wrong keys, `d759740e` said that it had lost data. A refused start must change nothing.

## Cause

Opening the block store migrates it, and that came before the state's check for room. The keys and the rule were checked after both.

## Fix

The state is migrated first, under the block store's lock. If a migration is due, or the keys or the rule differ from those of the store's last checkpoint, the check of the terms is rehearsed on an overlay that keeps all changes in memory. Every start tries its peer port before it writes anything, even its identity.

Holding that port from then on was rejected, since peers would connect and get no answer for as long as the disk takes. Whether a state file is needed is known only once the stores are open, so a node whose manifests name no block rehearses that too, and opens the file first.

## Tests

`TestAStartThatIsRefusedForItsKeysOrItsRuleChangesNothing` and `TestAMigrationThatIsRefusedForWantOfDiskChangesNothing`. Seen to fail without the fix. `TestAStartThatIsRefusedForItsPeerPortMigratesNothing` and `TestAStartThatIsRefusedForItsPeerPortLeavesADirectoryThatNeedsNoMigrationAsItWas` hold the port, and the second failed without the fix. `TestAStartThatIsRefusedForItsFirstStateFileWritesNothing` holds the file.

## Cost

A start with new keys or a new rule judges the saved blocks twice. A node that was killed just after its terms changed, and is then refused under the former ones, has been recovered by then. So has one whose port is taken between the try and its use. A new directory that is refused for its port keeps an empty `blocks/LOCK`.
