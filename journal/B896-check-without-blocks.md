# B896. With `blocks/` lost, `tessel db check` blamed `--datadir`

## How it showed

Found by a tester of the operator's tools, on real processes. It exited with 78, and said that the directory held no data.

## Cause

The tools took a directory without `blocks/` for the wrong one.

## Fix

`check` and `stats` also accept one that has `blocks.tail`, and the check reports the loss.

## Tests

`TestACheckCallsTheLossOfAllBlocksDamageAndNotAWrongDirectory` runs the command, and fails without the fix.

## Cost

None.
