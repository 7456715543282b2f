# B407. A kill as a skip began took the head and finality back to 0

## How it showed

Found by a tester of the core, on real processes. A node at block 25, whose state had never been flushed, was killed between the commit that begins a skip and the flush that follows. The next start reported block 0 as head and as finalized, until a peer supplied a snapshot.

## Cause

A start undid an unfinished skip only if the state on disk was above block 0, though the saved blocks would have given the head back.

## Fix

It also does so if the node has never had a base, is not importing, and holds block 1.

## Tests

`stages.TestAPowerCutAsASkipBeginsKeepsAHeadWhoseStateWasNeverFlushed` fails without the fix. On real processes the head was 0 before the fix, and 25 after it.

## Cost

Such a node waits its 30 s again before it skips.
