# B1905. A restart of `tessel-engine` just after a deep reorg forgot the removed payments

**Fixed.** The signers save the removed payments before they unwind, so no follower needs to.

## How it showed

A tester (a model) of the Ethereum connectors saw it once under random faults, and left it among the leads of `t-clients` in the fourth search. `tessel-engine` was restarted 4.6 s after a reorg of 140 blocks, and pending nonces were about 13 too low for 4 s. A developer (a model) showed the cause below with a fake client. That it was the cause in that run is an inference.

## Cause

geth's pool takes nothing back from a reorg of over 64 blocks. Until a round refills it, only the proxy's memory has the payments, and the name of the removed branch.

## The first fix

At a clean stop, `Resend` reads the removed blocks and puts all that waits into the client's pool.

**What is left.** A killed process cannot do that, and a clean stop has only 3 s. geth's `eth` methods list no side chains, so the next run cannot find the branch. Its pool refuses the payments before the reorg, since their nonces are spent. A full fix needs `tessel-engine` to save the branch's hash, and it has no directory.

## Its tests, which went with that code

`TestAPaymentOutlivesACleanStopJustAfterADeepReorg`, which was seen to fail without the fix. `TestBugAPaymentOutlivesAKillJustAfterADeepReorg` is expected to fail.

With the fix, the tester's seed had 44 faults and 18 reorgs, and no pending nonce fell. Its faults depend on timing, so that is no replay. One wallet ended behind a gap, at a nonce for which it had got no success, but "already known" or "nonce too low". By inference, a node's stop had hidden the first verdict, and a deep reorg then removed the transaction. The ledger keeps only those that it has seen accepted. That was not changed.

A later tester's storm with kills lost three payments, which had been accepted while geth was down, before a deep reorg and a restart. That is probably this bug, but it was not traced.

## Its cost

A stop takes up to 3 s longer.

## Fix

[A follower keeps no transaction](../removed-transactions.md), and the signers offer removed ones again. That page has the cost.

## Tests

`TestAPaymentOutlivesARestartOfTheProxyAndAReorgThatIsTooDeepForGethsPool`, `TestAPaymentOutlivesTheDeathOfTheLeaderBetweenAnUnwindAndTheNextBlock` and `TestThousandsOfRemovedTransactionsReturnInTheirOldOrderBeforeDearerOnesThoughTheSignerRestarts`. Each fails if the signers offer nothing again.
