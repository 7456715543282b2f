# B3971. A streamed block can wait over 2.5 s when two leaders are lost

**Open.** With streaming, if a leader and its successor are lost a second apart at the peak, a block can be about 3 s late at every node. Whole blocks, the default, stayed under 2 s.

Kind: lesser. Promise: results/simulated.md.

## How it showed

The lead developer (a model) ran `group-failover --stream` on seeds 1 to 8, after [B3970](B3970-torn-block-behind-its-child.md)'s fix. Seeds 4, 6 and 7 gave 2.9, 3.3 and 2.9 s, each for a block that was signed about when the first leader was lost.

## Cause

It was not traced to the end. Two elections alone can take 2 s. On other seeds a standby had only 18 to 30 stripes of every segment, since its node is handed each block and so repairs none.
As a new leader it then sends again blocks that all nodes have, ahead of the one that they lack. And it leaves out a block of which it has no whole segment, if it has one of the child.
So a fix needs better evidence of what has left, such as the heads of its peers.

## Test

`TestAStreamedBlockOutlastsTwoLostLeadersOnOtherSeeds`.
