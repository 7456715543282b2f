# B1671. After two certificates for one height, one halted node halted every node that had been rebuilt

## How it showed

Found by a tester (a model) that followed the operating guide's recovery on real processes. A node on an empty directory, with a checkpoint above both certificates, went live. It halted again within seconds of meeting a node that was still halted.

## Cause

Since B1572, a halted node sends both certificates to every peer. Two for one height need no header to show their conflict, so they halt a node whatever its checkpoint (P38).

## Fix

A node that such a pair has halted sends certificates only to peers whose headers begin below its height.

A first fix still sent its own certificate to all, and the pair to a node whose checkpoint was at that very height. The guide allows that checkpoint, and a second tester (a model) found it halted.

The other way is for a node to ignore a pair below its checkpoint. That was not taken, as P38 has no such exception. So, as in `3a3940b7`, a node that does get both still halts: from someone who replays them, or from halted peers of that release.
The guide now says that, and that a new genesis file ends it.

## Tests

`node.TestAHaltedNodeSparesAPeerThatHasRecoveredFromACheckpointAtOrAboveTheConflict` failed without the fix.

## Cost

A node that has skipped past the conflict by itself is not told of it either.
