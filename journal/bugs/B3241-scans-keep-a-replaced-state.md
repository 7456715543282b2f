# B3241. Scans kept a replaced state on disk for ever, or were ended by its swap

**Fixed.** A replay took the old state's place only while no block was held, and a hold lasts two minutes beyond a scan's last page.

## How it showed

A tester (a model) had three real nodes replace their states while a client scanned them every few seconds. Three of 17 replacements still had both states 90 s after the node was live, one of them with finality at the tip.
Reading then showed the opposite fault. A scan that began amid the swap held the store that had just been closed, and lost its block to finality.

## Cause

A hold belonged to one opening of the store, and was taken without the swap's lock.

## Fix

Holds are taken under that lock, and go over to each store that is opened. The swap waits for nobody.

## Tests

`stages.TestAScanNeitherPutsOffTheSwapNorEndsAtIt`, which replaces `TestAHeldBlockPutsOffTheSwap`, and `storage.TestAScanThatBeginsAmidTheSwapHoldsTheNewState`. Both failed before.

## Cost

A scan that begins amid the swap waits for it, as every read does.
