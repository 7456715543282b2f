# B2120. A query for a pending nonce between two quick reorgs had a cancelled payment made

## How it showed

Report `u-fixes/02` of the fourth search. Found by a tester (a model) of the latest fixes, with a real geth, in 3 runs of 3. A wallet paid through `tessel-engine`, and cancelled by another route.
Branches had, in turn, the cancellation, the payment, the cancellation and neither. The last two reorgs fell in one round, and between them another wallet asked for its pending nonce.
It came with the fix of [B1970](B1970-cancelled-for-good.md), and was never released.

## Cause

The query had the payment's removed block read, which took the payment off the list of cancelled ones. The next reorg then counted as a lone one, and its block had no hash on the list, so it was not read.

## Fix

A removed block no longer takes a hash off the list. The ledger's own entry outranks the list for as long as it is there.
While such an entry from a removed block waits, every removed block is read, and a later branch's version takes its place.

The tester's idea of asking whether the nonce is spent at the client's head was not tried: a reorg just after the answer would undo it.

## Tests

`TestAPendingNonceBetweenTwoReorgsTakesNoCancellationBack`, with a fake client, was seen to fail without the fix.

With a real geth the report's script no longer shows the bug (3 runs), nor do those of `t-fine/01` and `02`, `t-fixe/01` to `04` and `t-clients/05` (one each). The tester's matrix of 243 accounts passed in four settings.

A throwaway program ran 5,250 histories on the fake client, before and after the fix. Each had four branches, and after each reorg a round, a query or nothing. The fix changed 195 outcomes, each to the latest branch's version.
In two kinds of history the latest branch does not decide, with or without the fix. A wallet's own later version that bids more can stay. And a cancellation by another route can be missed, if each block that had it came and went between two rounds. Both then showed with a real geth, and are open as [B2121](B2121-cancellation-between-two-rounds.md).

## Cost

While a transaction that was taken back waits, pending nonces and finality wait for all of a reorg's transactions to be read, as they do after a start.
With 40,000 removed transfers on a busy machine, a tester (a model) saw pending nonces refused once, after over 3 s, and finality 5 s late, against 1.3 s. With three such rigs on two cores both waited for over 22 s, and `/readyz` gave 503.
A cancelled one that was taken back, and then forgotten for its age or for lack of room, is not taken from the client's pool again.
