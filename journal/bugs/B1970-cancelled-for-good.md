# B1970. A transaction stayed cancelled though a later branch had executed it

## How it showed

Reports `t-fixe/01` and `t-fixe/03` of the fourth search. Found by a tester (a model) of the fixes to `tessel-engine`, with a real geth. One branch had another version of a nonce, the next had the wallet's, and a third had neither. The payment had had a receipt, and was never sent again. In the other report a cancellation met that fate, so its payment was made.
Both came with the fix of [B1900](B1900-geth-revives-a-cancelled-payment.md), and were never released.

## Cause

Nothing took a hash off the list of cancelled ones.

## Fix

The latest branch decides. Once anything has been cancelled, the proxy looks through every block that a reorg removes. A cancelled transaction that is found there returns to the ledger.
Asking for receipts after each reorg was rejected: it misses a block that comes later, or that comes and goes within a round.

A second tester (a model) broke the first version twice. With two reorgs in one round, the earlier branch's payment displaced the later one's cancellation (`t-fine/01`). And after one speed-up, a reorg of 40,000 unrelated transfers had pending nonces refused for over 20 s (`t-fine/02`).
So a later branch's version now bars an earlier one's. A lone reorg's block is read only if it has a cancelled hash.
A third broke that with a query between the two reorgs, which is [B2120](B2120-a-nonce-query-undoes-a-cancellation.md).

## Tests

`TestAPaymentThatLostItsNonceAndThenWonItOutlivesAReorg` and `TestACancellationWinsThoughItsBlockCameAndWentWithinARound`, each seen to fail without the fix. So were `TestAnEarlierBranchTakesNoCancellationBack` and `TestACancellationHasNoUnrelatedBlockRead`. None of the four reports' scripts shows its bug now, nor does B1900's.

The third tester (a model) gave each of 243 accounts its own history of payment, cancellation or neither over four branches, by three routes, with a real geth. In six runs nothing was lost, no cancelled payment was sent, and pending nonces were right.
`96fdad9a` fails that for 40 accounts if the reorgs are deep. It does not time reorgs to a round, so it missed B2120, and passed this fix's first version once. `t-fine/01` and `t-fine/02` did not show either, in one run each; the slowest pending nonce took 0.34 s.

## Cost

After the first cancellation or speed-up, each removed block costs two calls to the client. If several reorgs come within a round, all their transactions are read. Pending nonces and finality wait for that, as they do after a start.
