# B2121. A cancellation whose block comes and goes between two rounds is missed

**Fixed.** The signers put the removed cancellation back first, and no follower has the payment.

## How it showed

Report `v-nonce/01`. A developer (a model) saw it on a fake client, and a tester (a model) of [B2120's fix](B2120-a-nonce-query-undoes-a-cancellation.md) showed it with a real geth, in six runs of six. It is at `96fdad9a` too.
A wallet paid through `tessel-engine`, and spent that nonce by another route. A reorg removed that block before the next round. After a shallow reorg the cancellation still won if it bid more. After one of 67 blocks it did not.

## Cause

Only a round notes a cancellation, by finding the nonce spent. A lone reorg's blocks are read only if they have a hash that is known to be cancelled, and what they have gives way to a wallet's entry.

## A fix in the follower

None was tried. Every removed block would have to be read, and to overrule a wallet's entry, though the wallet may have sent that later.

## Fix

[A follower keeps no transaction](../removed-transactions.md), and the signers offer removed ones again. That page has the cost.

## Tests

`TestACancellationByAnotherRouteOutlivesADeepReorgAndARestartOfTheProxy` and `TestAReorgRevivesNoPaymentThatItsBlocksHadCancelledThoughAnotherPoolHasIt`. Each fails if the signers offer nothing again.
