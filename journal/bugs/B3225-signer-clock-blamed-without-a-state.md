# B3225. A node that was replacing its state blamed the signer's clock

**Fixed.** It logged `signer-clock`, with "at least 1152 days behind".

## How it showed

A tester (a model) saw it on a real node, amid the download of a state.

## Cause

A node without a state shows block 0 as its head. The finding compared that block's date with a proof that a later block had met.

## Fix

Only a live node says that the signer's clock is behind.

## Tests

A case of `monitor.TestEachAilmentGetsItsOwnFindingAndNoOther`, which failed before the fix.

## Cost

None was found.
