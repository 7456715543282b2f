# B3351. Refused unwinds that shared no block still had removed transactions dropped

**Fixed.** When a client goes back, the latest saved branch is given its removed ancestors.

## How it showed

A second tester (a model) read the fix of [B3284](B3284-refused-unwinds-reorder-blocks.md), and showed it with a real engine, before any release.
An unwind of one block was refused after each of three blocks. Finality then removed all three, and only the first of a sender's three payments came back.

## Cause

That fix knows two branches to be of one chain only if they share a block. `Save` found nothing new, so the top block still came first.

## Fix

`Save` has the whole removed chain, and adds the lower blocks to the latest branch that has any of it.
Saving that chain as a new branch would let a standby that has missed two unwinds put an old payment before its cancellation.

## Tests

`TestRefusedUnwindsThatShareNoBlockPutNoBlockBeforeItsParent` had 1 of 3 in blocks without the fix.

## Cost

One more write of the file, in that case only.
