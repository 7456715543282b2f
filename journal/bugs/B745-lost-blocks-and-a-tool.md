# B745. With `blocks/` lost, an import deleted a sound state, and a wrong genesis spoilt the directory

## How it showed

Found by a tester of the operator's tools, on real processes, against P13, P20 and P75.

- An import into a node that had fetched its state, and had lost `blocks/`, failed and deleted that state.
- An import beside a damaged state emptied it, though only `db check --repair` may.
- One start with another chain's genesis was refused, but left a `blocks/` of that chain and overwrote `blocks.tail`. The right genesis was then refused too.

## Cause

The tool does not know the node's checkpoint, so its stages took the fetched state for corrupt. It looked for a damaged state only if `blocks/` existed. And a node made its block store before it looked at the state.

## Fix

The first is cured by [B744](B744-tools-delete-the-remains.md). An import now looks at any state that exists, without writing. If `blocks/FORMAT` is missing, a node or tool first compares the genesis with the state's.

## Tests

`offline.TestAnImportKeepsAFetchedStateWhoseBlocksAreLost`, `offline.TestAnotherGenesisChangesNothingWhereTheBlocksAreLost` and `e2e.TestWithTheBlocksLostNeitherAnImportNorAnotherGenesisHarmsWhatIsLeft`. The tester's three cases pass on real processes.

## Cost

None known. If the state is lost as well, nothing can tell another chain's `blocks.tail` from a damaged one.

## Review

A tester who did not write the fix confirmed on real processes that with only `blocks/` lost another genesis changes nothing. Two directories are still spoilt, so that the right genesis is then refused, in 2 runs of 2 each:

- After a repair the state's checkpoints are in `state/damaged/`, where nothing looks. With `blocks/` lost, the node then runs on the other chain, deletes the remains and overwrites `blocks.tail`.
- With the logs and the manifest lost, an empty `FORMAT` passes for naming the chain. The start is refused only after it has rewritten that and `blocks.tail`.

See [B854](B854-another-genesis-on-a-damaged-disk.md) for the fix. The tester ran the cases again with it, and they passed.
