# B1206. One refused `tessel_scanState` filled a syncing node's disk

## How it showed

Reports `clients/01` and `record/02`. Found by testers (models) of the clients and of the record of calls. A pruned node that was catching up refused a scan, pruned nothing from then on, and exited with 73 (P54, P48). `clients/09` and `record/06` are lesser faults of the same code: a scan inherited the time of an earlier one, and a cursor whose block was gone got "try again" for ever.

## Cause

The call took a hold on the state before it looked whether the node was live. The free disk was looked at only when a caller came back. One batch of replay could be half the size of the state, and no hold can end within a batch.

## Fix

A node that is not live renews a hold, and takes no new one. Every step of the applier ends the holds below finality if the disk is cramped, whether or not anyone asks. While there is a hold, replay goes in the small batches of the tip. `--scan-time` counts from when the node would have let the state go. A cursor's unknown block gives `-32004`.

## Tests

`TestARefusedScanKeepsNothing`, `TestAScanWhoseCallerHasLeftDoesNotFillTheDisk`, `TestACursorWhoseBlockTheNodeHasForgottenSaysToBeginAgain` and `TestAScanHasItsWholeTimeThoughAnotherHeldItsBlockBefore`.

## Cost

While a scan is below finality, each step of the applier asks the system for the free disk.
