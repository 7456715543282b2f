# B5414. An export left out the blocks below a skip, and did not say so

**Fixed.** It names them, with the flags that export them.

## How it showed

A model, as a tester, suspected it from the code (a lead of `tools`). It repeated on a real archive that had skipped blocks 50 to 144: the export said only that it had written blocks 145 to 229.
With `--from 1` it called block 50 missing or damaged.

## Cause

A file cannot have a gap, so by default it begins above the last skip. Only the flag's help said that. No block was deleted, but an operator could take the file for a backup of all.

## Fix

The command lists each stretch that the file lacks. An export across a skip is refused with the true reason.
It still succeeds by default, as documented, so a script that makes backups should give `--from 1`, which fails until the gap is filled.

## Test

`offline.TestAnExportBeginsAboveTheBlocksThatWereSkipped` checks both. The real archive gave both messages.

## Cost

None.
