# B1730. A flood of tiny whole segments took four times the work that the limit on messages assumes

## How it showed

It is part of `K42`, which a reviewer (a model) found. A forged whole segment of 132 bytes takes 20 µs to decode.

## Cause

Its root is known only once it has been erasure-coded, but it counted as one message like any other.

## Fix

It counts as four. [B1740](B1740-lies-to-a-publisher.md) has the other lies of `K42`.

## Tests

`peerset.TestAFloodOfWholeSegmentsIsCutOffSoonerThanOneOfChunks` failed without the fix.

## Cost

One peer can supply at most 500 whole segments a second.
