# B1216. After a speed-up that came too late, a deep reorg loses the payment and blocks its sender

**Open.** The wallet must send that payment again.

## How it showed

Report `t-last/04`. Found by a tester (a model) of the latest fixes, on real processes. A block had the first version of a payment. After a reorg of 70 blocks `tessel-engine` sent neither version again. `3a3940b7` sends nothing again in that case.

## Cause

The speed-up replaces the first version in the ledger, and is then dropped for having no receipt.

## Fix

None has been tried. An entry should keep the versions that it has replaced.

## Tests

`TestAReorgLeavesNoGapWhereASpeedUpCameTooLate` is expected to fail.

## Cost

None.
