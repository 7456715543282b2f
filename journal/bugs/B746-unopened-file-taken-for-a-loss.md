# B746. A start that merely could not open a file saved a loss

## How it showed

Found by a tester of the operator's tools, on real processes, against P16 and P49.

With `state/checkpoint.spare` owned by another user, a node reported damage, and did not exit with 78. After one start that ran out of descriptors, the next reported damage too. A restored copy then refused queries until a new block came. No answer was wrong.

## Cause

`MendCheckpoint` and `LacksWayToTip` took any error for damage.

## Fix

Only a failed check or an error of the disk is. Any other error ends the start, and saves nothing.

## Tests

`offline.TestAFileThatAStartCannotOpenIsNoLoss`. The tester's cases pass on real processes, with each limit from 20 to 35 descriptors.

## Cost

None.

## Review

A tester who did not write the fix ran the first cases again on real processes: either checkpoint file under another owner gives exit 78, and no limit from 20 to 35 descriptors leaves a loss behind.
Real damage does not end a start: with either file deleted, emptied, cut short, zeroed in part or with bits flipped, the node was live again in all 16 cases. No fault was found. Errors of the disk were only read.
