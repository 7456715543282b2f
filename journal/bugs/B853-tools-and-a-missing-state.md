# B853. A tool hid the loss of the state, and an import still blamed a valid file

## How it showed

Found by a tester of the fixes of B741 to B745, on real processes, against P12 and P19.

- With `blocks/` lost, a file that ended below the state was called invalid.
- With `state/` lost, a failed export made it anew. `db check` then said "Nothing is damaged", and the node never reported the loss.
- A plain check passed a directory in which only the stamp files were left.

## Cause

[B743](B743-import-blames-its-file.md) knew only one reason for having no state. The tools did not count a missing state as damaged before they wrote. And a read-only check could not see the stamp files.

## Fix

Whenever the node has no usable state, an import or export gives the node's own reason. A missing state is refused as a damaged one is, until `db check --repair` or a start. A read-only check sees which stamp files exist.

## Tests

`offline.TestAnImportDoesNotBlameAFileThatEndsBelowAStateWhoseBlocksAreLost` and `offline.TestAReadOnlyOpenSeesAMissingStateAndStampsThatAreLeftAlone`. The tester's five cases pass on real processes.

## Cost

After deleting `state/` on purpose, run `db check --repair` or the node before `unwind`, `export` or `import`.

## Review

A second tester ran it on real processes. With `state/` deleted, `export`, `import` and `unwind` refused and changed no file. The other two cases passed too. Both new tests fail without the fix, and no existing test was changed.

Two gaps were found:

- If `state/` is the top of a volume and holds only `lost+found`, a plain check says that the state is damaged, but `--repair` says "Nothing is damaged". A start builds the state again and reports no loss.
- With `blocks/` deleted, `db check` exits with 78 and says that the directory holds no node's data, though the state and `blocks.tail` are there.
