# B3701. Upgrading a group first, as the docs said, put nodes of 28fb20fa seconds behind

**Fixed.** The docs give the right order, and a group that cannot wait for the nodes has `HoldSegments`.

Kind: behind. Promise: 5: P42.

## How it showed

A tester (a model) put only old nodes behind a new group. In simulation, p99 at the peak rose from 0.2 s to 4.2 s, and two pairs of 7,200 never came.
Of six real old nodes behind one new node with `--upload-limit`, all were 7 to 12 s late at times, and three never caught up in 14 s. [The trial](../trial-of-sending-ahead.md#nodes-of-the-last-release) has the rest.

## Cause

An old node relays an encrypted run, but must fetch the block, hop by hop. A capped node gives out only four such copies. The journal said to upgrade the nodes first, but the guide said to begin with the signer, and the changelog gave no order.

## Fix

The guide, the runbook and the changelog put the nodes first. With `sequencer.Config.HoldSegments` a group publishes as that release did, and the same network has 0.24 s.
A signer cannot find this out for itself: its node's peers are the first to be upgraded. Exempting every fetch of an encrypted block from the cap would also free any crowd from it.

## Tests

`sequencer.TestHeldSegmentsLeaveOnlyOnceTheirBlockIsCommittedAndInTheClear`, and `releases.TestEncryptedBlocksPassThroughNodesOfTheLastRelease`.

## Cost

The switch adds the commit to every node's lag. It is off by default, so an operator who skips the upgrade steps still leaves old nodes behind.
