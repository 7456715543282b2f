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

A halt no longer guards a state that had already passed the invalid block; see the review.

## Review

A tester who did not write the fix ran the case again on real processes, and it passed. A node that had halted on a wrong root, a wrong weight or a rule that still failed was halted again after the repair, and gave no answer.
So was one that had been given a conflicting certificate while it was halted.

One case gave a wrong answer, in 5 runs of 5. Blocks were imported without an embedder's rule, which then refused one of them. The node went back, halted on a certificate, and was killed while its state on disk was still above that block.
After the repair it was live on that state, and never asked the rule again. The removal of the mark is older than this fix, and does the same with no certificate. But before the fix the halt stood. With a clean stop, or without the repair, the node stayed halted.
