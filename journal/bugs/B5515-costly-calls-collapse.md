# B5515. Under a crowd of costly calls, a node answers next to none

**Open.** With more callers of proofs at `finalized` than a node can serve, it answers about a tenth of what it could. Limit concurrent calls at a proxy.

Kind: lesser. Promise: docs/rpc.md.

## How it showed

A model, as a tester, found it on real processes, on three cores. One caller got 167 answers in 20 s, and 200 together got 14.

## Cause

Heavy calls share the workers in turns of a millisecond, and each is refused once it has waited 2 s in all. So nearly each is dropped part-way, and its work is lost.

## What would fix it

Bound the heavy calls that have begun, and refuse the rest before any work. That has not been tried.

## Test

`jsonrpc.TestUnderACrowdOfCostlyCallsSomeAreAnswered`.
