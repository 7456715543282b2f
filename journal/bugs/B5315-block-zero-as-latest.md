# B5315. A node that had lost its final header gave block 0 as `latest` and `finalized`

**Fixed.** It refused state queries meanwhile, but not headers and blocks.

## How it showed

A model, as a tester, saw it on real processes, in [the trial of health](../trial-of-health.md) (K6).

## Cause

Without a state the view shows block 0 in place of a head. Only a moved chain refused to serve that.

## Fix

A node that has had a later head refuses both names with `-32002`, until it has a state again. Its status still shows 0, beside the reason.

## Tests

`stages.TestBlockZeroDoesNotStandInForAHeadWhoseFinalHeaderIsVoid`, which failed before.

## Cost

None.
