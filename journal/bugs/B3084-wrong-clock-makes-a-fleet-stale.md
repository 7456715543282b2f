# B3084. One wrong clock at the signer made every node stale, and `doctor` blamed the wrong thing

**Fixed.** Staleness trusted dates alone, and peers' clocks were read only once.

## How it showed

A tester (a model) stepped wall clocks by two minutes. With the signer's set back, every node failed `/readyz` and said that the sequencer had stopped. A node whose own was set forward said the same. One whose clock had been mended still showed `wrong-clock` 75 s later.

## Cause

A node asked for a proof only at its start. It kept each peer's offset from the hello as a number, and had none from peers that had dialled it.

## Fix

A recent proof excuses the head's date, and a node asks for one when dates look wrong. A peer's clock is carried forward by the monotonic clock. `signer-clock` names a signer that differs from the peers.

## Tests

`stages.TestRenewedProofsKeepANodeFreshOnBlocksWithOldDates`, `node.TestNodesAskForProofsAndAreReadyWhenTheSignersClockStepsBack` and `peerset.TestAStepOfTheWallClockShowsInTheReadingsOfPeersClocks`.

## Cost

After a step of more than `--max-head-age`, nodes are still stale for the block or two that the first proof takes. [A node's health](../health.md) has the traffic.
