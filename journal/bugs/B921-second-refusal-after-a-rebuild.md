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

## Review

A tester who did not write the fix read it, and ran real processes without peers, at `c66bbb69`. A node lost its state or its trees 112 times, and was handed four new blocks as it started. It never refused again after its first answer.
Each time it was killed just after an answer, lost `blocks/`, and was given all but that block. No answer was too low. That trial was not run without the fix, so it may never have held a head back.
The test fails with the fix taken out, and passes with it. Both seeds passed in the simulator.
