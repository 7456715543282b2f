# B856. An invalid block that was the tip for a moment took the former head's place

## How it showed

Found by the author of the fix of [B851](B851-state-left-on-a-lost-branch.md), in a test against that fix, and then on real processes without it.
A node with `--allow-stale-start` answered at block 35, lost `blocks/`, and regained 30 blocks. It was handed a heavier block with a wrong root, and was restarted. It answered at 30.

## Cause

The tip is the best block that is saved, and need not have been judged. So the heavier block replaced the former head in the record. When it proved invalid, the next commit put the best block that was left in its place.
The former head was then only in memory, and the restart forgot it. [B360](B360-tip-ruled-out-on-another-branch.md) covers only a restart that comes before the verdict.

## Fix

Until the node has gone live, a tip that is ruled out gives way to the former head, if that is still better than every block that is saved (`Monitor.Record`).

## Tests

`TestAnInvalidBlockThatWasTheTipForAMomentDoesNotTakeTheFormerHeadsPlace` failed before. In the real case the node now goes on waiting for block 35.

`TestHarmedNodesAmidReorgsNeverAnswerBelowTheirFormerHead` tells random stories of forks, invalid blocks, certificates, power cuts and losses. Its first version failed on 19 of 500 seeds before this fix and that of B851, and on none after.

## Cost

None.

## Review

A tester who did not write the fix showed the bug on real processes, in [the random stories of B851's review](B851-state-left-on-a-lost-branch.md#review): three answers were too low in 49 losses before the fix, and none in 410 after it.
In 12 direct trials a damaged node was handed one or two invalid blocks, each followed by a kill or a stop within 0 to 2 s. It never answered early. The test fails with the change taken out.
