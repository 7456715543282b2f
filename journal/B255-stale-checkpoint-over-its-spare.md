# B255. A stale or foreign checkpoint was written over its sound spare

## How it showed

In the review of [B58](B58-repairs-of-the-state.md), `state/checkpoint` was replaced by an earlier copy of itself, or by another node's. The start copied it over `checkpoint.spare` without a word, and the state was then found damaged, with nothing left that described its files. No answer was wrong.

## Cause

Two readable copies that differed were taken for a crash between their renames, after which either will do. So `checkpoint` always won.

## Fix

The copy that fits the directory better is kept: it lists fewer files that are missing, short, or begin with a record of another salt. The other is reported as damage. Of two that fit equally the later is kept, and nothing is reported, since a crash can leave that.

## Tests

`TestAStaleOrForeignCopyOfTheCheckpointNeverReplacesTheSoundOne` is the first case, for either file. It failed before the fix, and passes.

## Cost

If the copies differ, a start reads one record of each file for each. Not measured.
