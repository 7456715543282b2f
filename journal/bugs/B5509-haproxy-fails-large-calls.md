# B5509. Behind the shipped HAProxy file, a call of over 128 KiB failed whenever a node restarted

**Fixed.** The file's buffer holds the largest request that a node takes.

## How it showed

A model, as a tester, found `rpc/01` on real processes. Over six kills, about 50 of 590 queries of 137 KB failed, though two nodes were always ready.

## Cause

HAProxy repeats only a request that fits its buffer.

## Test

`e2e.TestABalancerRepeatsAReadButNoTransactionThatANodeMayHaveSent` has a read of 1.2 MB and the largest transaction. It was seen to fail without the fix.

## Cost

HAProxy may take up to 2.6 MB for each call under way, where it took 0.25.
