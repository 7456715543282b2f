# B871. The header of a former checkpoint was taken for final under its rival

## How it showed

Found by the test of [B870](B870-certificates-lost-between-checkpoints.md), against P38. A node had the header of a wrong checkpoint, and halted on a certificate above it. It was started with the right block of that height, and then with a higher one.
A certificate for the wrong block then did not halt it. With the chains swapped, a true certificate halted it for good.

## Cause

The old header was still marked final on disk. A start discarded the rivals of its checkpoint only if it had that header too. Once the run had grown, the only marked header at that height was believed.

## Fix

A start at a checkpoint whose header has yet to come discards the rivals that are marked final (`recovery/progress.go`).

## Tests

`stages.TestTheMarkOfAWrongCheckpointIsNotBelievedUnderItsRival` has both stories, which went wrong without the fix.

## Cost

One more commit at such a start.

## Review

A tester who did not write the fix read it, and found that its test fails with only B870's fix. On real processes a node was halted under a wrong checkpoint, and then given the right block of that height, a higher one, and none.
It reached the tip, and halted on a certificate for the wrong block, with the chains either way round. That was not run without the fix. [B870's review](B870-certificates-lost-between-checkpoints.md#review) has more runs with wrong checkpoints. Nothing broke.
