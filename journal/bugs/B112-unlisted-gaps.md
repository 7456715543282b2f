# B112. A state that had outlived its blocks hid what the store lacked

## How it showed

Found by the outside check.

The outside check's `restore` put back an older `blocks/`, or removed it, and kept `state/`. The node went live and listed no gaps, but `tessel db check` found up to 398 blocks missing.
The node offered those to its peers, and found each loss only when the block was read. In `lost-blocks`, a node with a checkpoint never fetched the checkpoint's own header again. No wrong answer was seen.

## Cause

Recovery added a gap only if it had had to wait for finality to reach the state. It does not wait if the older store, or the certificates that outlive the store, reach far enough already.
And it takes the state back below a missing block only if the state can go back so far.

## Fix

Whenever recovery resumes at a state, it reads the store's entries for the final blocks that the state has passed, above the highest that the store knows to have been applied.
From the first that is missing, all are a gap until they have been read back. Up to the state's base only the header is needed.

## Tests

The three tests in `internal/stages/mixed_directories_test.go` fail without the fix. The last gives a state a store from a random moment, with power cuts: 20 of 100 seeds failed before, and 400 pass now.
The outside check's `lost-blocks` and `restore` pass, in one run each with the seeds that had failed.

## Cost

After a crash, a start reads the headers of the final blocks that were applied since the progress was last saved. Not measured.

## Review

Someone who did not write the fix read `firstUnsaved` for its bounds, forks and damaged headers, and found nothing. The three tests fail when the gap is not added.
In the stages' harness a state at block 1,500 was given an older store, and the power was cut at about 80 of the 622 fsyncs of the start and the repair that followed. The gap was listed after each. That trial was not kept as a test, and the outside check was not run again.

If `blocks.tail` was as old as the store, the node listed the gap but answered below its former head. That is fixed under [B08](B08-answers-from-the-past.md#an-older-tail).
