# B1216. After a speed-up that came too late, a deep reorg lost the payment and blocked its sender

## How it showed

Report `t-last/04`. Found by a tester (a model) of the latest fixes, on real processes. A block had the first version of a payment. After a reorg of 70 blocks `tessel-engine` sent neither version again. `3a3940b7` sends nothing again in that case.

## Cause

The speed-up replaced the first version in the ledger, and was then dropped for having no receipt.

## Fix

An entry keeps the last eight versions that it has replaced. The one with a receipt takes the entry's place, since that is what the wallet has seen in a block. An entry is dropped only if none has one.

## Tests

`TestAReorgLeavesNoGapWhereASpeedUpCameTooLate`, whose first case was seen to fail without the fix.

## Cost

A receipt is read for each version, and the versions count against the ledger's 64 MiB.
