# B3912. Transactions that overtook an earlier one of their sender got hashes, and all but 64 were dropped

**Fixed.** The guide and the devnet give a signer's geth `--txpool.accountqueue 50000`.

## How it showed

[The storm](../a-signer-to-deploy.md#the-storm) found it in one run, before any release. After the reorg, the busiest sender's next transaction waited 3 s in `tessel-engine`'s pauses, while 79 later ones were accepted. The 65th of those never reached a block, nor did any after it.

## Cause

geth keeps 64 of a sender's transactions behind a gap in its nonces. It answers for any more with a hash, and then drops them.

## Fix

One sender may now use all of the pool's room for such transactions. The signer cannot read that setting, so a geth without it still loses them.
Comparing each nonce with the pool's would refuse those at any setting, for one more call each. That was not built.

## Test

"loses none of a hundred transactions that overtake an earlier one of their sender", in `e2e/evm/signer.test.js`.
