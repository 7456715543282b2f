# B1214. One bad bit in the `--snapshot` file cost a damaged node its only state

## How it showed

Report `t-last/02`. Found by a tester (a model) of the latest fixes, on real processes. A node with no peer had lost its history. It gave up its state for the file, loaded half of that, and was stuck (P13).

## Cause

`SeedReplacesState` read the blocks above the file, but none of the file's chunks. B1142 covered only a file that is gone, short or too old.

## Fix

The stages give up a state only for a file that the node has vouched for. It does so once it has checked every chunk against the root, through the reader that will then load them.
It reads the file through only while a state is at stake, so a repair of one bucket still reads one chunk. A pipe cannot be read twice, and so never ends the wait.

## Tests

`TestADamagedStateFileDoesNotEndTheWaitForAFinalHead` failed without the fix. `TestASoundStateFileEndsTheWaitForAFinalHead` and `TestAStateFileEndsTheWaitForAFinalHeadOnlyIfItCanReplaceTheState` hold the other side.

## Cost

Such a file is read or downloaded twice. If it goes bad between the two readings, the node needs another copy.
