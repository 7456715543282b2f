# B1542. A scan or a copy of the state ended after a day, though its caller went on

## How it showed

`W11` and `X46`. Found by a reader (a model) of the history. The contract lets a scan last for as long as its caller keeps going. At under about 28 Mbit/s, one of 300 GB could never finish.

## Cause

`--scan-time` was a day by default.

## Fix

It has no limit by default. The guard on free disk still ends every hold, and an operator can still set a limit.

## Tests

`TestAHoldEndsWhenItsReaderStopsOrHasHadTheTimeThatTheOperatorGives`, with a reading of 30 days. Its earlier form required the scan to end after one.

## Cost

A caller can make a node that serves it keep history until 1 GiB of disk is left, where it could make it keep a day's.
