# B491. After a loss, `tessel db unwind` let a node answer below finality

## How it showed

Found by a tester of the fix of [B450](B450-unwind-after-a-loss.md), on real processes. A node had block 60, with 40 final. It lost its state, and had `blocks/` put back from a copy at 20. After `db unwind --to 55` it answered at 20.
If it had kept its state, it fetched every block and went on refusing.

## Cause

The unwind put the last saved final header, block 20, in place of the tip, and cleared the record of the loss. A state at 55 was then above the tip, and looked like a new loss.

## Fix

The unwind saves a height, `Accepted`, and the node refuses until its head is that high. It is the height that was given, unless a proven tip and finality are both lower. A state up to there is no sign of a loss.
`blocks.tail` has only a mark that there is such a height. If the height itself is lost, the former head is unknown.

## Tests

The three in `offline/accepted_test.go`. The real cases failed before the fix and pass: with a peer that has every block, and with one that has only headers. The tester's case with the state kept passes too.

## Cost

If no peer has a chain that is as high as the height that was given, the node refuses, and says so. Another unwind lowers it. The progress has a new field and a new mark, in the same format.
