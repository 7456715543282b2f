# B1138. An embedder's rule was given a moved chain's unsigned first block

## How it showed

Report `finality/09`. Found by a tester (a model), on real processes. A rule that wants something of every block refused it, and the node logged it as invalid (P65).

## Cause

The first block is the base, and was judged like any other base.

## Fix

No rule is given a first block.

## Tests

`TestARuleIsNotGivenAMovedChainsFirstBlock`. It was seen to fail without the fix.

## Cost

None.
