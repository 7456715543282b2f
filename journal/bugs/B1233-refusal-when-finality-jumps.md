# B1233. A node with little memory briefly refuses queries when finality moves far below its head

**Open.** The node still refuses until it has read one page from disk.

## How it showed

Report `record/28`, known as `K53`. Found by a tester (a model). With `--memory 32MiB` and 15,000 blocks above finality, some hundred queries got -32001. That breaks P26 and P77.

## Cause

The certificate's header is in a folded page. The node refuses until it has read that page, since the certificate might rule out its head.

## Fix

None was attempted yet. Dropping the refusal would let the node answer from a chain that a known certificate rules out, which `TestACertificateThatRulesOutAFoldedChainEndsItsAnswersAtOnce` forbids. Reading the page before the certificate binds conflicts with that test too. Keeping each folded block's hash in memory would satisfy both, at 32 bytes for a block with no bound.

## Tests

`TestACertificateDeepInAFoldedChainCostsNoRefusal` is expected to fail, and was seen to.

## Cost

No answer is wrong.
