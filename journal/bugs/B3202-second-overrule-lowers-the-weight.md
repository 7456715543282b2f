# B3202. A second `overrule` undid the first

**Fixed.** The next block outweighs every header that was overruled.

## How it showed

Found by a tester (a model), by reading, and shown on a fake clock. Two members' nodes know different headers, so the status names both. The operator overrules the heavier and then the lighter, before a block is signed.
That block outweighed only the second. It was confirmed, though nodes that had the first did not follow it (P91).

## Cause

Each entry of decisions replaced the weight of the last.

## Fix

It keeps the greater.

## Tests

`TestTheNextBlockOutweighsEveryHeaderThatWasOverruled` was seen to fail without the fix.

## Cost

None.
