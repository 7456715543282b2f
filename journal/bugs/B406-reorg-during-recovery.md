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

## Review

A tester who did not write the fix restarted real nodes on a slow disk while the chain grew, was certified, reorganized once or all the time, or had heavier blocks with wrong roots. All 10 runs showed the former head, and recovery took about as long as before the fix (17 s against 13 in the worst pair). The test node's `boot` checks what it did before.

One case remains. The saved Tip need not have been checked. A node at block 151 saved a heavier block with a wrong root during one recovery, and was killed again. The next recovery rejected that block, met a reorg, and ended with head 20, in 6 runs of 6. It gave no answers there. With no reorg it ended at 151.
