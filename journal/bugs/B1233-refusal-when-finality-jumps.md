# B1233. A node with little memory briefly refused queries when finality moved far below its head

## How it showed

Report `record/28`, known as `K53`. Found by a tester (a model). With `--memory 32MiB` and 15,000 blocks above finality, some hundred queries got -32001. That breaks P26 and P77.

## Cause

The certificate's header is in a folded page. The node refused until it had read that page, since the certificate might rule out its head.

## Fix

A query, and `/readyz`, now wait for that read, as queries do for the end of a short reorg. They are refused if the certificate does rule out the head, or if the read takes over a second.
So does `tessel_status`. At first it did not, and said `syncing` for that moment, on which `tessel-engine` would refuse wallets.

Three other ways were not built. Reading the page before the certificate binds would answer from a chain that a known certificate rules out. A read on the policies' goroutine would let a slow disk stop the relay. And each folded block's hash would take 32 bytes, with no bound.

## Tests

`TestACertificateDeepInAFoldedChainCostsNoRefusal` was seen to fail without the wait. It first required that the status never leave `live`, with readers that cannot wait, which a node's always can.
`TestAQueryThatWaitsForAFoldedHeaderIsRefusedUnlessThatIsTheCertifiedOne` holds the other side. `node.TestTheStatusStaysLiveWhileAFoldedHeaderIsRead` failed while the status did not wait.

## Cost

Those queries take one read of a page longer.
