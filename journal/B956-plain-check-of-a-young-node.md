# B956. A plain `db check` overlooks the lost store of a young node

**Open.** The node itself finds the loss, so no answer is wrong.

## How it showed

Found by a tester of the fix of [B924](B924-young-node-without-its-blocks.md), on real processes, in 3 runs of 3. A node was killed soon after its first start, and lost all the files in `blocks/`, `blocks.tail` and both stamps.
`tessel db check` said "Nothing is damaged" and exited with 0, as it did before that fix. `check --repair` and the node both reported the loss. So did a plain check if the tail was left, or after a clean stop.

A check is to find all damage (P19).

## Cause

`storage.OpenStore` lists `state/` before the store takes its lock. A tool that changes nothing works on an overlay, in which no file appears until then. So it never has a witness.

## Fix

None has been tried. The witness could be sought once the lock is held.

## Tests

`TestBugAPlainCheckOverlooksTheLostStoreOfAYoungNode` is expected to fail. `TestARepairFindsTheLostStoreOfAYoungNode` is its control.

## Cost

None.
