# B2062. A test of turns at memory failed for a turn at the processor

## How it showed

Found by a developer (a model) in a run of CI. In `TestSubscribersTakeTurnsAtThePiecesOfALargeUndo` an undo ended when 15 of 16 had begun. On overloaded cores that happened in 15 runs of 480.

## Cause

The stacks showed the late subscriber amid its plan, waiting for a worker and not for memory. The scheduler charges a turn by the wall clock, so one that the machine has interrupted waits until the others have had as much. A whole undo can take less.

## Fix

The test's readers now take about 1 MB a second until all have begun, or for 20 s, which fails it. So no undo can end and give its memory to the others first. It no longer shows that fast readers share the workers.
A first version stopped reading meanwhile. A reviewer (a model) showed that to be weaker, since it passed if only stalled subscribers gave their memory up, and wrote this one.

## Tests

That test passed 480 runs under the same load. With the reviewer's patch, which keeps 1 MiB for as long as the reader reads, both it and the old test fail.

## Cost

None.
