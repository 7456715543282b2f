# B1099. The pending nonce counted a transaction that no pool would take

## How it showed
Report `t-wallets/02`. Found by a tester (a model) of the newest fixes. A reorg took back the funds for payments at nonces 0 and 1. The wallet's next two transfers were given 0 and 2, and the second waited behind the gap. This came with the fix of B1087, and was never released.

## Cause
Refilling the client's pool stopped at a sender's first refusal, so its later transactions were never found to be unwanted.

## Fix
Refilling goes on after a refusal, though behind one it skips those that were refused before. A new refusal has the sequencer asked again. The form `{"blockNumber": "pending"}`, which had bypassed the ledger, now gives the same nonce as `"pending"`.

## Tests
`TestThePendingNonceCountsNoDeadTransactionBehindOneThatIsReplaced`, which asks in both forms. It was seen to fail without either change.

## Cost
One more call to the client, and one to the sequencer, for each such transaction.
