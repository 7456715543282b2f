# B1057. With an `Engine` and `NoJournal`, `Lead` failed within a few blocks

## How it showed

Report `signers/08`. Found by a tester (a model) on real processes. It took no fault, and broke the promise that an engine is given every block.

## Cause

The engine's block was read back from the node, which serves it only once it is applied, and never on a lighter branch.

## Fix

With an engine, the journal in memory keeps the last 64 blocks.

## Tests

`TestAnEngineWithNoJournalNeedsNoBlockBackFromTheNode` was seen to fail without the fix.

## Cost

The memory of those blocks, and of all since an `Unwind` until the new branch is the heavier.
