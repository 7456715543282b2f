# B1101. With a sequencer that accepts repeats, a wallet's whole backlog was sent again in every round

## How it showed
Report `t-wallets/04`. Found by a tester (a model) of the newest fixes. A sequencer may answer `true` for bytes that it has. A wallet that sent at half its limit then waited up to 7.9 s for a verdict. This came with the fix of B1088, and was never released.

## Cause
Every acceptance of a transaction that was sent again was taken for a loss. Recovery uses the wallet's limit, and holds its new transactions.

## Fix
After an acceptance the same bytes are sent once more. If those are accepted too, the first acceptance showed nothing, and the sender's lowest transactions are sent within the round's own allowance. That alone would bring B1088 back for such a sequencer. So if blocks then take exactly those and stop, that shows a loss, and the whole backlog follows.

## Tests
`TestASequencerThatAcceptsRepeatsGetsAWholeBacklogOnlyOnceBlocksShowALoss`, which was seen to fail without the fix. `TestOnlyTransactionsThatLingerAreSentAgainAndInOrder` now expects the repeat.

## Cost
One more call for each sender that has lost a transaction. With a sequencer that accepts repeats, a backlog of over 149 takes at least one more round to recover.
