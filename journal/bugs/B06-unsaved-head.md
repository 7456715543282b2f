# B06. A stop or power cut left a head that was never saved

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

After a restart the node answered at a final block that it could not serve, and then blamed a sound disk.

## Cause

A block is applied from memory while it is being saved, so the state can reach the disk without it. Recovery checked that the blocks above finality were saved, but took the final ones on their headers' word.

## Fix

Recovery now checks the final blocks of the state's last batch too, and takes the state back below one whose payload is missing (`search.undoUnsaved`).
Refusing to apply an unsaved final block would not have been enough: a block can become final after it was applied and lost. A clean stop also saves what is queued; see [B14](B14-unsaved-halt.md).

## Tests

`TestAFinalBlockThatWasAppliedButNeverSavedDoesNotBecomeTheHead`, `TestACleanStopLeavesNoHeadThatWasNeverSaved` and `TestABlockThatBecomesFinalAfterItWasAppliedAndLostIsNotTheHead`. The first two are the cases that showed it, and pass.

## Cost

A start reads up to 4,096 more headers. Not measured.

## Review

Someone who did not write the fix read it against several unsaved batches, a ruled-out branch, pruning and a lost record of a snapshot, and found nothing.
