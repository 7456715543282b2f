# B3302. A watcher's error advised a step that would halt every node

**Fixed.** Once finality has ruled out a watcher's last block, the error says never to submit that certificate. Until then it says that a certified rival forbids it.

## How it showed

Found by a tester (a model) of finality, on real processes. One watcher saved a certificate that reached no node. The whole group was restored from backups, so it [forgot that the block was settled](../../docs/limits.md#a-majority-of-signers-on-old-disks), and unwound it.
A second watcher certified the new branch. The first rightly refused to go on, but its error ended "if the chain has left that block for good, force its certificate". That makes a conflicting pair (P38).
An unsubmitted certificate of `28fb20fa` leads to the same error.

## Cause

The advice was written for one watcher. The node gave it even when its own finalized chain had the rival.

## Fix

The node compares the height with its finalized block's. Above that it cannot always tell, so that error and the watcher's own name the danger.
The runbook for a restore now says to issue no `Unwind` until each watcher has certified again.

## Tests

`TestAWatcherIsNotToldToForceACertificateThatWouldHaltEveryNode` was seen to fail without the fix.

## Cost

None.
