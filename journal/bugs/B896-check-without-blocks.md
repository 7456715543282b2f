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

## Review

A tester who did not write the fix tried it on real processes, with and without `state/`. The check reported the loss and exited with 1, and neither it nor `stats` changed a file. After `--repair` the node was live at the next final block.
Given another genesis, the tools did not say so, but the node then started and caught up under its own. The test fails without the fix.
