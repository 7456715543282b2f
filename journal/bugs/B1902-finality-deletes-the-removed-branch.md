# B1902. geth deleted a removed branch before `tessel-engine` had read it

## How it showed

Report `t-clients/01` of the fourth search. Found by a tester (a model) of the Ethereum connectors. While `tessel-engine` was down, a reorg removed a payment and finality passed the fork. If geth's freezer ran just after the next start, the payment was never sent again.

## Cause

The follower passed finality on before the proxy's first round. geth's freezer deletes every side chain that forks below its final block.

## Fix

Before the follower makes a block above a fork final, it has the proxy read the removed branches. Putting finality off to a later step was considered and not built: wallets could then read an older `finalized` block than before a crash.

## Tests

`TestARemovedBranchIsReadBeforeFinalityHasGethDeleteIt` in `examples/ethereum`, which was seen to fail without the fix. The report's script no longer shows the bug.

## Cost

That step waits for the reading, for at most 30 s, and reads are refused if it lasts over 5 s. With 7,000 removed transfers and 260 new blocks, the whole step took 4.2 s. After 30 s it logs a warning and goes on.
