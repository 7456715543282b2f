# B5891. A starved node raced the pages that its sweep had left out, and wrote them several times

**Fixed.** A step of the sweep is raced into the tree only if it has written all of its pages.

Kind: lesser. Promise: none; it lengthened the tail of tip lag.

## How it showed

A model, as a developer, compared [the runs on 100 machines](../tail-on-rented-machines.md) by machine. One lost 47 to 58% of its CPU in all six. In the first half of the peak, racing halved its time from last byte to answerable.
From 46 to 55 s its p99 was 405, 1,060 and 483 ms, against 205, 238 and 327 with `695a081f`. No release had the bug. The trials of racing had ended before the state was that large.

## Cause

A step leaves out the pages that may split at a marked depth, and they are rewritten under the lock. Keys are spread evenly, so nearly all pages reach that size together: here from about block 420 to 530.
That pass was raced too. A task that rewrites pages takes far longer than the millisecond after which it is late, so idle runners repeated it, and each appended to the same log. It held the lock for 100 to 260 ms.

## Fix

Such a pass is not raced. Racing no step at all did as well in one run, but was not tried on a cold state. Not racing a block that sweeps for itself gained nothing.

## Test

`TestPagesThatAStepOfTheSweepLeftOutAreNotRewrittenInARace` fails without the fix. [The page on those runs](../tail-on-rented-machines.md#a-regression-that-only-the-long-run-showed) has the timings, on one machine.
