# B662. After a repair, `db export` applied a block that the embedder's rule had refused

## How it showed

Found by a tester of the fix of B551, on real processes. A test of the tools confirmed it.

An embedder's node had halted on a final block that its rule refuses, and `db check --repair` withdrew the verdict. `db export` then applied the block, and wrote it to its file. The node refused to start, where it would have halted.

## Cause

An export or an import first replays the saved blocks, as the node would. It has no rule, so only the verdict had kept it from that block.

## Fix

A repair that withdraws a verdict in a directory that has had a rule notes `Pardoned` in the progress. Both tools then refuse, until the node has started and replayed its saved blocks.

## Tests

`offline.TestNoToolAppliesABlockThatARepairHasLeftToTheRule` fails without the fix.

## Cost

The operator must start such a node once before an export or an import.

## Review

A tester who did not write the fix reran the case on real processes, once. `db export` refused after the repair, and after a second one. The node then halted again, and an export ended below the block.
After a further repair, a node whose rule now passed the block was live, and an export included it. `db import` was only read. Nothing was found.
