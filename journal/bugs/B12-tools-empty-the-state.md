# B12. `db stats` or a plain `db check` emptied a damaged state

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

With a file of the state lost, the first command emptied it, and the next check said "0 keys. Nothing is damaged."

## Cause

The tools opened the directory as a node does, and opening repairs it. Lost files of the blocks were forgotten in the same way, and did not even fail the first check.

## Fix

`stats` and a plain `check` open the directory through an overlay that keeps every change in memory (`offline/overlay.go`). They take the lock, and write nothing.
`unwind`, `export` and `import` look that way first, and refuse a state that cannot be opened. Only `check --repair` empties it.

`check` now also fails for any file or record that the block store finds lost, and for missing blocks up to the [tip](B08-answers-from-the-past.md). It went by the state's head before, which hid
lost blocks above a lagging state, and took a block that a crash had left unsaved for a damaged one.

## Tests

`TestCheckReportsDamageThatAnEarlierCommandHasMet`, which showed it, `TestAReadOnlyCheckFindsAnyLostFileAndWritesNothing` and `TestAStateThatACrashLeftAtAnUnsavedBlockIsNotDamage`.

`TestAnImportRepairsAllOfAGapThatItsFileHas` was changed to expect 800 damaged blocks, not 790. It ruins 1,500 and restores 700, and the check used to miss the ten above finality.

## Cost

The report has a new field, `faults`. If `MANIFEST` or the pages are lost, a read-only command holds the rebuilt index in memory: about 500 MB for 9 million blocks, by calculation. The other commands open the directory twice.

## Review

Someone who did not write the fix read the overlay. It listed every directory below `blocks/` and `state/`, so the tools failed where one of those is a volume with a `lost+found` that only root can read.
It now passes over that (`TestAReadOnlyOpenPassesOverTheLostAndFoundOfAVolume`). The count of 800 is right: of 1,500 ruined blocks 700 are restored, and the old test had the check miss ten.
