# B861. A node that had known others took itself for the first, and its signer replaced a standby's blocks

## How it showed

Found by the review of [B722](B722-signing-on-an-isolated-node.md), on real processes.

A node with no pin or bootstrap had only inbound peers, and was cut off. Once their connections had ended it was no longer `settling`, and its signer replaced a standby's confirmed blocks.
So did the signer of a node whose only pin came from `admin_addPeer`, and had never been reached.

## Cause

The node asked only whether it had a peer or an address *now*. An inbound peer need not leave an address, and an added pin was not counted.

## Fix

A node is the first only until a peer has joined it or been added. That is saved in the `peers` file, within half a second of the first peer, and before `admin_addPeer` answers. A damaged file counts as saying so.

A node that is started with no pin, no bootstrap and no `peers` file cannot be told from a new chain's first. That is the first limit in [B02](B02-sequencer-signs-rivals.md), and the guide says to give a signer's node a pin.

## Tests

The three in `node/first_node_test.go`, which failed before. On real processes both cases, and the first with a restart, replaced two confirmed blocks before the fix and none after it (one run each).

## Cost

The `peers` file has one more field. Any peer that has once joined a lone node stops its sequencer by leaving: see [B865](B865-stranger-stops-a-lone-signer.md).

## Review

A tester who did not write the fix reran the three cases on real processes, once each, and no block was replaced. The three tests fail if the node ignores the record.
By reading, a `peers` file from before the fix lacks the field, so such a node with an empty book is the first again until its next peer joins.
