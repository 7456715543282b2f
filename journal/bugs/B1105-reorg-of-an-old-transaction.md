# B1105. A transaction that a reorg removed over three hours after it was accepted was not sent again

## How it showed
A tester (a model) of the newest fixes listed this as a lead, and a Go test confirmed it. It takes finality that has stalled, or a transaction that waited long for its block. This came with the fix of B1087, and was never released.

## Cause
Its time in a block counted towards the three hours for which it may wait.

## Fix
The three hours begin again at a reorg.

## Tests
`TestATransactionsLifetimeBeginsAgainWhenAReorgRemovesIt`, which was seen to fail without the fix.

## Cost
None.
