# B1139. `SubmitBlock` confirmed and published a block that the node's own rule refuses

## How it showed

Report `finality/10`. Found by a tester (a model), on real processes. Nodes without the rule followed the block, so the signer's node split from the network over what it had published.

## Cause

The submission checked only the rules of every chain.

## Fix

It makes the same check as the stages, with the rule. Segments that were streamed before are still published, but they count for nothing without the header.

## Tests

`TestABlockThatTheNodesRuleRefusesIsNeitherConfirmedNorTaken`. It was seen to fail without the fix.

## Cost

The signer's node runs the rule twice for each block, once before it publishes the header.
