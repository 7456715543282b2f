# B1352. A member whose node hung forgot no block while finality was prompt, and filled its disk

## How it showed

Found by a tester (a model) of the fix of B1061, on real processes. A standby's node was paused, and finality was three blocks deep. The member exited with a full disk, though the guide says that final blocks take at most half of the room.

## Cause

Each call to the node took 3 s, so the member's head was always below what the others' nodes had finalized. A final block counted only if it was an ancestor of the head.

## Fix

The member keeps one such block in mind until its head gets there. To read the journal's tip after the call would not have helped a member that is slow for another reason.

## Tests

`TestAMemberWhoseNodeHangsStillForgetsFinalBlocks` was seen to fail without the fix.

## Cost

None.
