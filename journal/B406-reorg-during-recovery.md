# B406. A reorg that arrived during recovery ended it below the former head

## How it showed

Found by a tester of the core, on real processes. A node at block 151 was killed, and a heavier branch arrived while it replayed on a slow disk. Its first status had head 150, or 126 after a deeper reorg. It gave no answers there.

## Cause

The applier made for the best whole chain, and waited at the fork until that was saved. An idle state was taken for the end of recovery.

## Fix

Until it has regained the saved Tip, the applier makes for that whenever the better chain is not saved yet.

A first attempt had recovery wait for the better chain. With a deep reorg twice a second and a slow disk, the node then did not open its RPC in 90 s.

## Tests

`stages.TestAReorgDuringRecoveryDoesNotEndItBelowTheFormerHead` fails without the fix. For it the test node's `boot` was split in two, with no change to what it checks. On real processes both cases failed before the fix, and showed the former head or a better one after it.

## Cost

A node may replay a branch that it is about to leave.
