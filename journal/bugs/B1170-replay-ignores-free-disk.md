# B1170. A replay sized its download by memory alone, and filled the disk

## How it showed

Report `store/06`, by a tester (a model) of the storage. With `--memory 4GiB` a node filled 1.5 GB, on which one with 64 MiB caught up. That broke P41.

## Cause

The download runs three windows ahead, and a window in memory was sized without a look at the disk. It also swept all that was due in one pass.

## Fix

A window is at most a sixth of the room beyond a second copy of the state, or a 64th of the room if that is more. It sweeps at most half of the room. The download follows the window.

## Tests

`TestAWindowInMemoryIsSizedByTheFreeDiskToo`. Seen to fail without the fix.

## Cost

Replay is slower on a cramped disk. Each block asks the file system for its free space twice.
