# B1061. A member whose node heard no peer kept every final block, and filled its disk

**Partly open.** The journal still grows while the member's node is down or far behind.

## How it showed

Report `t-group/04`. Found by a tester (a model) on real processes. A standby's node was cut off. Its journal grew until the member exited, though the runbook sizes the disk for the blocks that are not final.

## Cause

A member forgets only what its own node has finalized, and that node heard no certificate.

## Fix

Members tell each other their nodes' highest certificates. One whose node lacks contact, or [is a second late](B1063-standby-names-old-finality.md), verifies the highest, and hands it over.
A node that is down may need the journal's blocks when it returns, so those are kept. The status names that member meanwhile.

## Tests

`TestAMemberWhoseNodeIsCutOffStillForgetsFinalBlocks`. `TestAMemberWhoseNodeIsDownStillForgetsFinalBlocks` is expected to fail.

## Cost

One call to the node each second.
