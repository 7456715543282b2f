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

## Review

A tester who did not write the fix killed 27 real nodes whose state had never been flushed, from 0 to 3.3 s after a skip began, with each fsync delayed by 100 ms. Some had finalized a block, and some had not. Each came back with its former head and finality, or with the new base, logged no error, and then reached the tip. Nothing was found. No power was cut.
