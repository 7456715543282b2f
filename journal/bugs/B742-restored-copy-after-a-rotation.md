# B742. A sound backup said that it had lost data after a rotation was put off

## How it showed

Found by a tester of the operator's tools, on real processes, against P15 and P26.

A node at block 40, under a rotation at 20, was copied and restored, and started with that rotation at 30. It refused queries until a new block came. No answer was wrong.

## Cause

Before it deleted the blocks of a retired key, the node took its state off them only if the state's own block was one. A state above them then seemed to have outlived a loss, which in a copy nothing can disprove.

## Fix

The state also leaves any retired block that it has passed.

## Tests

`stages.TestAStateAboveARetiredBlockIsNoLossInACopy`. The tester's case passes on real processes.

## Cost

None known.

## Review

A tester who did not write the fix read it, and found no fault. Twenty random rounds of changed rotations on real processes, with 182 starts, broke no promise.
