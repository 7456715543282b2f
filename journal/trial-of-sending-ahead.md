# A trial of sending ahead

The tester, a model, wrote none of [this part](sending-ahead.md).

## Nodes of the last release

See [B3701](bugs/B3701-upgrade-order-strands-old-nodes.md).
