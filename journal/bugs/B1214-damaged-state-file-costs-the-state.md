# B1214. One bad bit in the `--snapshot` file costs a damaged node its only state

**Open.** It takes a node with no peer, lost history, and a damaged file.

## How it showed

Report `t-last/02`. Found by a tester (a model) of the latest fixes, on real processes. The node gave up its state for the file, loaded half of that, and was stuck (P13).

## Cause

`SeedReplacesState` reads the blocks above the file, but none of the file's chunks. B1142 covers only a file that is gone, short or too old.

## Fix

None has been tried. While the stages await a final head, `openSpareSeed` should verify every chunk first.

## Tests

`TestADamagedStateFileDoesNotEndTheWaitForAFinalHead` is expected to fail.

## Cost

None.
