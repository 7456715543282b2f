# B921. A node that had rebuilt its state answered, and refused again for one commit

## How it showed

Found by `tessel-lab swarm` on seeds 510110 and 510878, in the simulator. Both fail at `3a38e88a` too.
A node repaired its state and answered at its former head. It then moved on by one block, and refused with "saving how far it has come", for 3 ms and for 0.6 s.

## Cause

A commit records the tip only while there is a state. So a block that was saved during the repair was not recorded, and a node never answers beyond its record ([B245](B245-no-floor-after-a-snapshot.md)).

## Fix

A live node keeps its head, and goes on answering there, until the record covers the block that it has applied (`HoldsHeadBack` in `liveness/floor.go`). It makes that commit itself if no other will.

## Tests

`TestANodeThatHasRebuiltItsStateDoesNotRefuseAgainForTheNextBlock` fails without the fix. Both seeds pass.

## Cost

The head moves later, by the time for which the node used to refuse.
