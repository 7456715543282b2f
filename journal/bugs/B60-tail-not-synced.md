# B60. A loss in the newest log after a power cut was not reported

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Half of the newest log was removed after a power cut, with blocks that had been reported as saved, and the node said nothing.

## Cause

Only the tail file knows how long that log should be, and it was never synced.

## Fix

That file, which is now `blocks.tail`, is synced after the log and before the commit returns. It also holds the tip of [B08](B08-answers-from-the-past.md), which must be as new as any answer.

## Tests

`TestALossInTheNewestLogAfterAPowerCutIsReported`, which showed it, passes.

An existing test held a commit to one fsync, and had to change. It is now `TestACommitIsOneFsyncOfTheLogAndOneOfTheTailAndEachByteIsWrittenAboutOnce`, and requires exactly those two, in that order.

## Cost

A commit is two fsyncs in turn, where it was one. A new block is applied meanwhile, so it is later only where two fsyncs take longer than applying it. Not measured on a real disk.

The simulator charges both.

## Review

Someone who did not write the fix read it, and found that a tail which was deleted under a running node was never written again; see [B08](B08-answers-from-the-past.md).
The simulator had been left charging one fsync, because a test failed with two. It now charges two, and that test passes unchanged, with the later fixes for thin networks.
The changed test of a commit's fsyncs is right: no loss at the end of a log can be told from a crash without a second durable write, and the test is as exact as the old one.
