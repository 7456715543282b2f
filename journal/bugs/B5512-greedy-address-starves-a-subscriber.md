# B5512. One address that reads old blocks keeps another's subscriber behind

**Open.** An address with hundreds of subscriptions to old blocks of very many writes can keep another's subscriber from regaining the tip after a reorg. Limit connections at a proxy.

Kind: lesser. Promise: docs/rpc.md.

## How it showed

A model, as a tester, found `rpc/08` on real processes. Beside 200 such connections, an indexer with four times the bandwidth that it needs was still 9 to 18 events behind 70 s after a reorg of 5 blocks.

## Cause

A wait for a diff amid an event weighs a thirty-second of any other, so its address has that share of the reads.

## What would fix it

Share the reads between addresses first, and apply the small weight only within one. That has not been tried.

## Test

`feed.TestAnAddressAmidItsEventsGetsAFairShareOfTheReads`, on a fake clock. It had 140 reads, and the other address 5,059.
