# B690. Two checks forbade the wait that a damaged node must make

## How it showed

Found by the outside check, and by the author of the fix of B575.

- `stale-tail` failed twice on seed 24102. Its damaged copy was at the tip, and was live 16.4 s after its start, where the scenario allowed 13.
- `audit --bad-signer --damage --nodes 3 --seed 36502` failed in three runs of three. It had deleted a log and the stamp file that the record named, and wanted the node live with no new block.

## Cause

Both checks were older than the rules for [the former head](../docs/storage.md#the-former-head). After a loss a node hears its peers for up to 16 s. One that has lost its proof has the same files as one that had gone further,
so [it must wait for a new block](B08-answers-from-the-past.md#why-no-fix-is-possible).

## Fix

The node is unchanged.

- `stale-tail` still gives the node 10 s to reach the tip. To be live it has the documented 16 s, counted from the same moment.
- The audit signs one more block only if it has itself harmed a stamp file, and the node says that it has lost the record of its former head. All other damage is judged as before.

## Tests

Both cases pass on their seeds, in one run each.

## Cost

None.
