# B1088. After one handover a busy sender never caught up, and its pending nonce went wrong

## How it showed

Report `rollup/08`. Found by a tester (a model) of the Ethereum connectors. A wallet sent 90 transfers a second, and 2,861 were waiting after 55 s. Once geth's pool was full, its pending nonce fell behind what had been accepted.

## Cause

The new leader lacked a few of the sender's transactions, and dropped most of those behind that gap. Resending, at 50 a second for all wallets together, was slower than the sender.

## Fix

If the sequencer accepts a resent transaction, it had lost it. The proxy then sends all of that sender's later ones under the wallet's own address, and holds its new ones back until that is done. So the gap closes whatever the rate.
A higher fixed rate would only have moved the threshold, as raising it from 50 to 150 a round once did. Pending nonces come from the ledger of B1087.

## Tests

`TestASendersWholeBacklogIsSentInOneRoundAndBeforeItsNewTransactions` in `engineapi`, which was seen to fail with that resending taken out.

## Cost

After a loss, a busy wallet's sends wait for some seconds, and may get -32005.
