# B5890. A judge waited for an event that was not due, after `db unwind`

**Fixed.** The trial signs one more block if `db unwind` has left the subscriber ahead of the node.

Kind: lesser. Promise: none; a fault of the test.

## How it showed

`outside/shuffled-calls` failed once in a full CI, with "P33 follower at the tip in the end". The subscriber was at block 100, the node was live at 97 with nothing saved above that, and the run had one `db unwind`.
The trial's story was not kept, and its seed does not replay it: six more runs passed. So a model, as a developer, inferred the cause, and built the case by hand.

## Cause

After an unwind the subscriber resumes at the node's head, below its own. [Only the first event](../../docs/rpc.md) tells it so. If the trial signs no later block there is no event, and the judge took the subscriber's last block for a missed one.

## Fix

Only in that case, the trial hands the node a child of its head, and the subscriber must then reach that. A head that falls for any other reason still fails. A failed trial now also prints the end of its story.

## Test

Two nodes took eight blocks, and both were unwound to the fifth. The old judge failed with the same symptom, and the new one passed. With a subscriber that had stopped reading, the new one failed.
