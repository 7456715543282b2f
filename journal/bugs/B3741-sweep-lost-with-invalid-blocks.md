# B3741. The sweep's work was lost with every streamed block that had a wrong root

**Fixed.** A speculation counts as used only once its block has become the head.

## How it showed

A model that tested the state found it by reading, before any release. It was not tried on a real node. While each streamed block was invalid, the sweep could write the same pages again for each, and free none, so the disk could fill.

## Cause

After a swept speculation has been lost, the sweep turns to the head until one is used. One counted as used as soon as a block had its keys, before the root was checked or the block sealed.

## Test

`TestTheHeadIsSweptOnceASweptSpeculationHasHadAWrongRoot`, which fails without the fix.
