# B1432. A file of buckets that was swapped with one of pages was deleted

**Partly open.** A swapped file that has a tail from a crash is not recognised, and its sound buckets are deleted.

## How it showed

Report `t-store/02`. Found by a tester (a model) of the repair of the state, on real processes. A `.pages` and an `.extents` file had each other's names. The node took one copy of the pages for damaged, wrote them anew, and deleted the file that held all its buckets (P13).

## Cause

[B1421](B1421-swapped-files-of-the-state.md) knows a file by its length in the manifest. A checkpoint appends its manifest to both copies of the pages after it has listed them, so the last file of each run is longer than listed.

## Fix

A file also counts as one of pages if all that follows the listed length is one manifest, by that manifest's own first line and size. Adding the newest manifest's length would have missed the files of earlier runs.

## Tests

`statedb.TestFilesOfEveryKindGetTheirNamesBackFromAFileOfBuckets` failed without the fix.

## Cost

A start reads a few bytes of each such file.

## What a later tester found

Report `t-final/03`, by a tester (a model), on real processes. After a kill and a swap, a node lost from a third to nearly all of its state, since a file is known only by its exact length.
`TestSwappedFilesGetTheirNamesBackThoughACrashHasLeftATail` is expected to fail. The fix to try is to know a file by a checksum.
