# B3400. A file that was swapped with garbage of its length was deleted

**Fixed.** Files that the manifest does not list also put a length in doubt.

## How it showed

`TestSwappedFilesOfOneLengthGetTheirNamesBack` failed once a backlog rested the sweep. The two files that it then picked were one that the manifest lists, and one that only an older version had needed.
The start took the wrong one for sound and deleted the right one, so its keys had to be fetched again. The damage was reported, and no answer was wrong.

## Cause

A start read a file's sample only if another *listed* file had the same length.

## Fix

It compares the lengths of all files in the directory. Reading every sample was tried first, but a start is held to reading no extents.

## Tests

`TestAFileThatIsSwappedWithGarbageOfItsLengthIsNotDeleted` fails without the fix.
