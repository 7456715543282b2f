# B1972. After a deep reorg, payments took 12 s to return to geth's pool

## How it showed

Report `t-fixe/04` of the fourth search. Found by a tester (a model) of the fixes to `tessel-engine`, with a real geth. `tessel-engine` was killed 8 s after a reorg of 4,800 payments, and pending nonces then counted only 2,449 and 3,066.
So the fix of [B1901](B1901-removed-backlog-starves-resends.md) had widened the window of [B1905](B1905-restart-just-after-a-deep-reorg.md). It was never released.

## Cause

Refilling the pool had only 0.5 s of each round.

## Fix

It has 3 s.

## Tests

`TestARoundPutsRemovedTransactionsBackIntoTheClientsPoolForThreeSeconds` has a fake client and a fake clock. With the old 0.5 s it was seen to fail: the pool got 8 transactions, not 28. B1905's marked test shows the loss.

The report's script no longer shows it (two runs). Another tester (a model) had all 4,800 counted after a kill at 8 s, and after a clean stop at 4 s, where `96fdad9a` counted 1,807. That was one run of each, with a real geth.

## Cost

Wallets' resends can be 2.5 s later in those rounds. In B1901's script the lost payments landed after 6 and 5 s. For that tester they took 9 and 7 s, at a load average of 60 to 110.
