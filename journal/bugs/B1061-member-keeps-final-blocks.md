# B1061. A member whose node heard no peer kept every final block, and filled its disk

## How it showed

Report `t-group/04`. Found by a tester (a model) on real processes. A standby's node was cut off. Its journal grew until the member exited, though the runbook sizes the disk for the blocks that are not final.

## Cause

A member forgets only what its own node has finalized, and that node heard no certificate.

## Fix

Members tell each other their nodes' highest certificates. One whose node lacks contact, or [is a second late](B1063-standby-names-old-finality.md), verifies the highest, and hands it over.
A node or an engine that is down or far behind may want the journal's blocks when it returns, so those are kept while there is room: until the journal is larger than its disk's free space, or has 100,000 entries.
Then the member forgets what another member's node has applied and finalized, if that is on its own chain. To do that at once was rejected, since a mere restart could then strand a node whose peers prune.

## Tests

`TestAMemberWhoseNodeIsCutOffStillForgetsFinalBlocks`. `TestAMemberWhoseNodeIsDownStillForgetsFinalBlocks` and `TestAMemberWhoseEngineIsDownStillForgetsFinalBlocks` were seen to fail without the fix. `TestAMemberLeadsOnceItsNodeIsBackWithTheBlocksThatThereWasNoRoomFor` holds the way back.

## Cost

One call to the node, and one to the file system, each second. A node that was away for longer than there was room catches up from its peers.
