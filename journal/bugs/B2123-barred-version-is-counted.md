# B2123. A cancelled payment in geth's pool was counted, behind a cancellation that nobody accepted

## How it showed

Report `w-last/01`. Found by a tester (a model) of [B2122's fix](B2122-overruled-version-is-not-barred.md), with a real geth and a mock of the sequencer's pool. The cancellation had spent money that only its own branch had.
geth put the payment back into its pool, the pending nonce counted it, and nobody sent it. So the wallet's next payment waited. B2122's fix had extended that to one more history.

## Cause

The discount of cancelled transactions skipped every nonce for which the ledger had an entry, even one that the sequencer and the client had both refused.

## Fix

Such an entry no longer hides the cancelled one. The tester proposed that.

## Tests

`TestACancelledPaymentIsNotCountedBehindACancellationThatNobodyAccepts` was seen to fail without the fix. With it, both of the tester's scripts passed once.

## Cost

If a sequencer refuses repeats in other words than Ethereum's clients use, a live payment can be taken for one that nobody accepts. That was so before. After this bug's history it now also lowers the pending nonce by one, until a block has the payment.
A tester (a model) showed that once, with a mock that said "duplicate transaction" (`x-review/01`). With geth's words the nonce was right. The fix was kept, since the old bug needed no such sequencer.

That cost has gone with the code: [a pending nonce no longer reads the client's pool](../removed-transactions.md), and no rejection lowers it. `TestThePendingNonceCountsWhatTheSequencerHasAcceptedAndNothingOfTheClientsPool` holds that, in place of the test above.
