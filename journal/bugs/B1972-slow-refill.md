# B1972. After a deep reorg, payments took 12 s to return to geth's pool

## How it showed

Report `t-fixe/04` of the fourth search. Found by a tester (a model) of the fixes to `tessel-engine`, with a real geth. `tessel-engine` was killed 8 s after a reorg of 4,800 payments, and pending nonces then counted only 2,449 and 3,066.
So the fix of [B1901](B1901-removed-backlog-starves-resends.md) had widened the window of [B1905](B1905-restart-just-after-a-deep-reorg.md). It was never released.

## Cause

Refilling the pool had only 0.5 s of each round.

## Fix

It has 3 s.

## Tests

The report's script no longer shows it (one run). It has no test of its own, since it is a matter of speed. B1905's marked test shows the loss.

## Cost

Wallets' resends can be 2.5 s later in those rounds. In B1901's script the lost payments landed after 6 and 5 s.
