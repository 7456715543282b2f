# B956. A plain `db check` overlooks the lost store of a young node

## How it showed

Found by a tester of the fix of [B924](B924-young-node-without-its-blocks.md), on real processes, in 3 runs of 3. A node was killed soon after its first start, and lost all the files in `blocks/`, `blocks.tail` and both stamps.
`tessel db check` said "Nothing is damaged" and exited with 0, as it did before that fix. `check --repair` and the node both reported the loss. So did a plain check if the tail was left, or after a clean stop.

A check is to find all damage (P19).

## Cause

`storage.OpenStore` listed `state/` before the store took its lock. A tool that changes nothing works on an overlay, in which no file appears until then. So it never had a witness.

## Fix

The store asks for the witness once it holds the lock, and before it reads anything.

## Tests

`TestAPlainCheckFindsTheLostStoreOfAYoungNode` was expected to fail, and passes with the same steps. `TestARepairFindsTheLostStoreOfAYoungNode` is its control.

On real processes a plain check exited with 0 in 3 runs of 3 without the fix, and with 1 in 3 of 3 with it.

## Cost

A start that cannot list `state/` has now made `blocks/` and its lock file before it stops.

## Review

By a tester who did not write the fix. The test fails without it, and has the same steps as when it was marked. On real processes a plain check exited with 1 in 3 runs of 3.
A plain check was also run on each of the 693 sound directories in [the review of B955](B955-damaged-tail-of-a-young-node.md#review), some after four programs had raced for the lock. It passed 513, and refused the other 180 with exit code 78, as it does a directory without a node's data. It called none damaged.
