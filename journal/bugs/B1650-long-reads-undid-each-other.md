# B1650. Proofs at different early heights undid each other's steps

## How it showed

Report `t-fixc/02`. Found by a tester (a model) of the fix of [B1263](B1263-one-proof-reads-the-state.md), which had caused it. `3a3940b7` had grown a state to 500 MB above finality. After the upgrade, 16 callers each repeated one call for a proof, at different early heights.
Three had no answer after 60 s, though each refusal said that the same call would go on from there. Before that fix all had one in 7.3 s. No answer was wrong.

## Cause

All that a step left behind was in one cache, in which each result has one place. Results under different roots pushed each other out, so two reads could repeat the same steps for ever.

## Fix

A read keeps its own results between its steps, under its root and its first key (`steps.go`). It drops the parts of a subtree once it has the whole, so it needs at most 32 for each five levels.
A step can now also end inside a 32nd of the state, which it could not before.

## Tests

`statedb.TestLongReadsAtDifferentBlocksDoNotUndoEachOthersSteps` failed without the fix.

## Cost

Paused reads take up to 4 MiB, which is room for some hundreds of one key each. Beyond that, the one that has waited longest begins again. A read that needs more than 2,048 results at once is not paused.
