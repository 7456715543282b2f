# B1544. A `db export` that was killed left a cut file under its final name

## How it showed

Found by a tester (a model) of the runbooks, by reading. The file looked like a backup, and the repeated command refused to replace it.

## Cause

The export was written in place. Its folder was not synced either, so a power cut could lose an export that had been reported as written.

## Fix

It is written as a draft and then renamed, by the code that state files already used.

## Tests

`TestNothingIsWrittenUnderAnExportsNameUntilItIsWhole`, which was seen to fail without the fix.

## Cost

None.
