# B3065. A scan that a full disk had ended blamed finality

**Fixed.**

## How it showed

A tester (a model) held a block's state on a node with under 1 GiB of disk free. The hold ended, as documented, but the error said only "state is kept from the finalized block". So the caller would begin again, and fail again.

## Cause

The node ends such holds when its head moves, and forgets them. Only a call that came before that was told of the disk.

## Fix

While the disk is that full, the refusal of an older state for a scan or a copy names the disk too.

## Tests

`TestAScanOrACopyThatAFullDiskEndsSaysSoAndLeavesNoFile` failed without the fix, for a scan and for a state file.

## Cost

Such a refusal reads the disk's free space.
