# B1903. Removed blocks above the head of a crashed geth were not read

## How it showed

Report `t-clients/04` of the fourth search. Found by a tester (a model) of the Ethereum connectors. A geth of the path scheme and `tessel-engine` were killed, and a reorg followed. A pending nonce fell from 1 to 0, and the payment was not sent again unless geth's own journal had it.

## Cause

Such a geth comes back with its head at its last saved state, and its later blocks above that. The follower noted only a head that it had geth leave.

## Fix

It notes the highest block of the branch, whether the fork is above that head or below it.

## Tests

`TestAPaymentOutlivesAReorgOfBlocksThatACrashHasLeftAboveGethsHead` in `examples/ethereum`. Both of its cases were seen to fail without the fix. The report's script no longer shows the bug.

## Cost

One call for each reorg, and one for each block above the head.
