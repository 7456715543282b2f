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
