# B462. A node that had lost `blocks/` and had a damaged tail took itself for new, and answered at block 0

## How it showed

Found by the outside check, in a storm with several harms (seed 20006), on real processes.

A node with `--allow-stale-start` had been live at block 433. Its `blocks.tail` was damaged and its `blocks/` deleted. It reported nothing, and was live at block 0.
Its `state/checkpoint` had been harmed too. Why that was not reported is not known; the state had probably never been saved.

## Cause

A tail file that fails its checksum was treated as no file. With no store beside it, and a state at block 0, nothing showed that the node had run before.

## Fix

No crash leaves such a file, so it is reported as damage. With no store beside it the former head is unknown, and the node waits for a new block.

## Tests

`TestBugAnUnreadableTailBesideNoBlocksIsTakenForANewNode`, which now also restarts the node and has it come back.

## Cost

A directory that is used for another chain, with `blocks/` and `state/` removed but `blocks.tail` left, reports damage once and needs a new block or `db unwind`.

## Review

A tester who did not write the fix tried it on real processes: a tail that was flipped, emptied or cut short, with and without `state/`, an empty `blocks/`, restarts, and kills aimed at the first six calls each of `fsync`, `fdatasync` and `renameat`.
The node never answered from below its former head. Wherever it was then given its blocks and a new one, it came back. `db check` and `db export` say that such a directory holds no node's data.
