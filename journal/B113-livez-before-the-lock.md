# B113. The ports stayed closed while the disk stood still at a start

## How it showed

The outside check's `slow-start` freezes the file system of `blocks/` as a node starts. A probe of `/livez` was refused until the disk moved.

## Cause

The review of [B30](B30-livez-at-the-start.md) put the ports after the lock, and taking the lock truncates a file. Before that, the directories above `blocks/` were synced.

## Fix

The directory itself is locked first, which writes nothing and already keeps other nodes out. The ports are opened then, before the lock file and the syncs.
They still wait for the disk if the directories have yet to be made, or if the file system cannot lock a directory.

## Tests

`TestANodeIsAliveBeforeItsFirstWriteOrSync` fails without the fix. `TestOfTwoNodesThatStartTogetherWithTheSameSettingsOneRuns` and the outside check's `slow-start` pass.

## Cost

A node that is started while a `tessel db` command holds only the lock file may open its ports for a moment before it exits.
