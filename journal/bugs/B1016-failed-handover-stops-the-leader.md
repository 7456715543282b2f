# B1016. With a long `Config.Timeout`, one failed handover stopped a sound leader

## How it showed

Report `t-group/03`. Found by a tester (a model), on real processes at `3a3940b7`. The timeout was 3 s, and the heir's disk hung. The leader stopped itself, and the chain with it, against P91.

## Cause

A handover may take four timeouts, but one that had lasted 10 s counted as stuck for good.

## Fix

It counts as stuck only 10 s after the longest that it may take.

## Tests

`TestALongTimeoutDoesNotMakeAFailedHandoverLookStuck`.

## Cost

A handover that is really stuck is found 2.4 s later, at the default timeout.
