# B2021. A node whose next block every peer had pruned waited for up to 64 minutes before it fetched a state

**Fixed.** It waits for 30 s, whatever the size of its state.

## How it showed

Report `t-last`, of [the last check](../last-check.md). Found by a tester (a model) that checked its record against every promise, on real processes.
Three nodes started hundreds of blocks behind pruned peers. Each waited for 30 or 31 s, and then fetched the state in 1 to 5 s.

A later study of large states saw a node with 1 GB idle for 128 s, and advise a faster link meanwhile.

## Cause

A skip could not be taken back, so the node first waited for as long as it would cost ([B111](B111-needless-skips.md)), and heeded no claim.
The advice came because new headers counted as progress, so the download was never called stuck.

## Fix

The node [races the blocks against the state](../coming-back.md#the-skip), so a needless skip costs little. Its status names the block that no peer has.

## Tests

`TestANodeIdlesForNoMoreThanThirtySecondsOnceEveryPeerHasPrunedItsNextBlock`, and `internal/stages/race_test.go`.

The bug's own test wanted the tip within 25 s. A node may skip only after 30 s without its block, so that test asked for a broken promise, and the promise stands: see [B3620](B3620-skip-on-the-peers-word.md).
