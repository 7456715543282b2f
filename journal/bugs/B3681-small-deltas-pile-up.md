# B3681. On a quiet chain small deltas piled up, and opening read each

**Fixed.** A delta counts for at least a read when shards are chosen for copying.

## How it showed

A tester (a model) saved a tree after each of 2,000 blocks of 16 writes. Opening then took 952 reads, where the rule before 8b1b0913 left 313. A shard's deltas are read one after another. No release had this.

## Cause

That commit copies a shard once doing so halves what opening reads. It counted a delta's bytes alone, and left out `deltaWeight`.

## Fix

The choice and the allowance for copies use the same weight. Opening takes 327 reads.

## Tests

`TestTheSmallDeltasOfAQuietChainDoNotPileUp` fails without the fix.
