# B1761. A reorg that was taken back while geth stalled gave wallets a block's logs twice

## How it showed

Report `t-engine/01` of the third search. Found by a tester (a model) of the Ethereum connectors, with a real geth. A deposit could have been credited twice, against promise 4.

## Cause

The follower took the tip's height from a status, and then fetched by height from a chain that had changed again. So it moved geth back along its own chain, and did not end the epoch of [B1096](B1096-deep-reorg-repeats-logs.md).

## Fix

`advance` lowers geth's head only to the very block that the status named. Otherwise the step fails, and the next one asks again.

## Tests

`TestGethDoesNotGoBackForAReorgThatTheNodeHasTakenBack` in `examples/ethereum`, which was seen to fail without the fix.

## Cost

Reads are refused until that next step, a second later at most.
