# B1143. A short outage and one bad old block turned a small repair into the loss of the whole state

## How it showed

Report `t-stages/02`. Found by a tester (a model) of the newest fixes, on real processes. An archive lost 8% of its state while its peer was down for 12 s. It took those parts from its old state file, could not roll them past a damaged block that the peer had pruned, and gave up the whole state (P13). It came from the fix of [B1133](B1133-archive-waits-beside-its-state-file.md).

## Cause

The node assumed that it had every block which it had neither pruned nor skipped. An old part cannot be taken out of a repair again.

## Fix

Before a repair takes a part from an older file, the node reads every block between. If one is not whole, it leaves the parts to its peers. Going by the known gaps alone was rejected, since the scrub of a long chain may not have found the damage yet.

## Tests

`TestLostPartsAreLeftToPeersIfABlockAboveTheStateFileIsDamaged`. It was seen to fail without the fix.

## Cost

Such a repair reads the blocks twice, and asks no peer for parts meanwhile.
