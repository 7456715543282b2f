# B5316. With the signer's clock ahead of a node's, a block that came late passed for new

**Fixed.** A stale node called an old head fresh again, for a whole `--max-head-age`.

## How it showed

A model, as a tester, found it on real processes. Two nodes were cut off a second apart, and later met. One then answered at a block that was 41 s old as fresh, under `--max-head-age 10s`.

## Cause

A block's age was that by its date, or the time since it came. One that was dated ahead was thus new whenever it came.

## Fix

The node reads the signer's clock from the head that came soonest after its date, and a later block is at least as old as that clock makes it. If the signer's clock then runs slow, heads look old and the node asks for a proof, from which it begins again. So it does from a head with an earlier date, so setting a clock right makes nobody stale.

## Tests

`stages.TestABlockThatComesLateIsOldThoughItIsDatedAheadOfTheClock`, which failed before.

## Cost

None under right clocks. Under a wrong one, the age of a block that came before the node's latest proof is still only the time since it came.
