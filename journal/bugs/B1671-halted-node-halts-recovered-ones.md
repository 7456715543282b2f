# B1671. After two certificates for one height, one halted node halted every node that had been rebuilt

## How it showed

Found by a tester (a model) that followed the operating guide's recovery on real processes. A node on an empty directory, with a checkpoint above both certificates, went live. It halted again within seconds of meeting a node that was still halted.

## Cause

Since B1572, a halted node sends both certificates to every peer. Two for one height need no header to show their conflict, so they halt a node whatever its checkpoint (P38).

## Fix

Such a pair goes only to peers whose headers begin at or below its height. Those are the nodes that a pair at different heights halts.

The other way is for a node to ignore a pair below its checkpoint. That was not taken, as P38 has no such exception. So, as in `3a3940b7`, a node that does get both still halts: from someone who replays them, or from two halted peers that each bring one.
The guide now says that, and that a new genesis file ends it.

## Tests

`node.TestAHaltedNodeSparesAPeerThatHasRecoveredFromACheckpointAboveTheConflict` failed without the fix.

## Cost

A node that has skipped past the conflict by itself is not told of it either.
