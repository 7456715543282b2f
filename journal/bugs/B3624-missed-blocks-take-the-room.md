# B3624. The blocks that raced a download could take its room, so that neither could be finished

**Fixed.** They are asked for only while they fit beside the rest of the new state.

## How it showed

Its author had noted the risk before any release. A tester (a model) gave a node 2 MB more than its skip needed, on a fake clock, and it asked for 5 MB of blocks.
They may be half as large as the state. If one is withheld they lose, and are pruned only after the download, which waits for their room.

## Cause

The race did not look at the disk.

## Fix

Before each 1,024 blocks, the node checks that they and those still on their way leave the room that the download needs. Otherwise it logs that, and only downloads.

## Tests

`TestMissedBlocksAreNotFetchedIntoTheRoomThatTheNewStateNeeds` fails without the fix.
