# B1421. Two files of the state that had each other's names counted as lost

## How it showed

Known from the docs as a part of `K55`. A developer (a model) swapped a file of buckets with one of values, in a test of the store. All their bytes were sound, and a repair would have given them up (P13).

## Cause

A file's name is its address in its log, and nothing in the file says what that is.

## Fix

A start compares the files' lengths with the manifest's. If some have exactly each other's, it renames them, through names that end in `.found`, and reports that. Every read still has its checksum, so a wrong guess gives no wrong answer.

Files of equal length, and those that a crash has left longer than the manifest says, were left to [B1432](B1432-swapped-pages-cost-the-buckets.md).

## Tests

`statedb.TestSwappedFilesGetTheirNamesBackThoughThatIsInterrupted` was seen to fail with the renaming taken out.

## Cost

One more `stat` for each file at a start.
