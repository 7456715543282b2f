# B492. A halt outlived the verdict that `db check --repair` had withdrawn

## How it showed

Found by a tester of the fix of B441, on real processes.

An embedder's rule failed once, by a fault of the machine, on a block that became final. After the repair that `doctor` advises the node found the block valid, and stayed halted.

## Cause

Since the fix of B401 a halt is saved, and the repair left it.

## Fix

A repair that withdraws a verdict also ends a halt on an invalid final block. The node halts again if it reaches the same verdict. A halt on conflicting finality stays.

## Tests

`TestRepairEndsOnlyAHaltThatRestsOnAVerdict`. The tester's case passes on real processes.

## Cost

None known.
