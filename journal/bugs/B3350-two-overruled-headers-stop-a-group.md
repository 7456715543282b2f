# B3350. A restored group named two headers in turn, however often they were overruled

**Fixed.** A member passes every header that was overruled since its start.

## How it showed

A second tester (a model) read the fixes of [B3200](B3200-only-witness-stops.md) and [B3201](B3201-overrule-ends-the-doubt.md), and showed it on a fake clock, before any release.
A majority is restored. Two members' nodes have a lost branch up to different heights, and both are then gone for good. Once the operator had overruled the second header, the status named the first again, and the chain stayed stopped.

## Cause

An entry of decisions names only the last header. That was enough while one `overrule` ended all checks.

## Fix

The journal remembers each that it has seen named. That is in memory only, so after a restart an earlier one may have to be overruled again.
Passing every lighter header would need no list, but would give up confirmed blocks that nobody has overruled.

## Tests

`TestARestoredGroupGoesOnOnceEveryHeaderThatItNamesIsOverruled` was seen to fail without the fix.

## Cost

40 bytes for each `overrule`.
