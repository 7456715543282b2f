# B5501. A member that was behind never caught up, and filled its own disk or the leader's

**Fixed.** Only finality and room decide what a journal keeps, and an import saves many entries in three fsyncs.

## How it showed

A model, as a tester, found these on real processes.

| | What happened | Cause |
|---|---|---|
| `signers/01` | With fsyncs of 65 ms, a member that had stopped for 12 s fell ever further behind | An import took two fsyncs for each entry, and a commit one |
| `signers/02` | A slow member's transfer filled the leader's disk | Nothing was forgotten while an export was open |
| `signers/04` | A member whose node had yet to sync filled its own disk | It forgot blocks only if its tries succeeded or hung, and not if they failed at once |

A sibling came of reading the fix: a member whose journal stays below finality cannot tell which of its blocks are final, and kept them all.

## Fix

- `Import` writes up to 64 entries under other names, syncs them together, and only then renames them. A start finishes or deletes an interrupted batch, so a power cut leaves no gap.
- An export pins nothing. If finality overtakes it, it goes on with the entries that are left. The first fix began a new transfer instead, and finality could overtake each new connection in its slow start.
- A member that lacks room forgets final blocks, whatever its state and its engine do. It also forgets the entries that another member has forgotten, which replaces the special case for disowned blocks.
- Both copies of `Decisions` are written at once, which takes two fsyncs and not three.

## Tests

`TestAnImportTakesFarLessThanAnFsyncForEachEntry`, `TestAMemberThatCannotFollowStillForgetsFinalBlocks` and `TestAMemberWhoseJournalStaysBelowFinalityForgetsWhatTheOthersHave` were seen to fail without their fixes.
`TestAnExportHoldsUpNoForgettingAndGoesOnWithWhatIsLeft` replaces the test that a finished export pins nothing. `TestAPowerCutAmidAnImportLeavesNoGap` holds the batches.
Each of the tester's three scripts passed, in one run. The leader's journal had at most 212 entries, where it had grown past 700.

## Cost

An import holds up to 16 MiB more memory. A member that is short of room, or slower than the chain, may have to take blocks from its node, or fetch its state.
