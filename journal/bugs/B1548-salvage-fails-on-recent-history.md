# B1548. Damage to the history of the last few blocks stopped a running node

**Partly open.** After several harms at once, a salvage can still meet damaged history that the check has not, and stop the node. Its state is left as it is.

## How it showed

Found by CI, with `tessel-lab swarm --stream --seed 56` (simulated), once other fixes had redrawn that run. A `.history` file was cut short. The node stopped, and said that the search for the state's sound parts had failed (P13).

## Cause

The node checks the way back to a final block before it salvages there. That check used the block's version in memory, and read no history. The salvage goes back from the head, and met the damage.

## Fix

The check goes back from the head too.

## Tests

`TestTheWayBackIsCheckedOnDiskThoughItsBlocksAreStillInMemory`, which was seen to fail without the fix, and that seed.
`TestBugASalvageThatMeetsDamagedHistoryStopsTheNode` shows what is left, on the one seed of 150 that does. Why the check passes there has not been traced.

## Cost

None.
