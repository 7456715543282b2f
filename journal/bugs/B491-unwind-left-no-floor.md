# B491. After a loss, `tessel db unwind` let a node answer below finality

## How it showed

Found by a tester of the fix of [B450](B450-unwind-after-a-loss.md), on real processes. A node had block 60, with 40 final. It lost its state, and had `blocks/` put back from a copy at 20. After `db unwind --to 55` it answered at 20.
If it had kept its state, it fetched every block and went on refusing.

## Cause

The unwind put the last saved final header, block 20, in place of the tip, and cleared the record of the loss. A state at 55 was then above the tip, and looked like a new loss.

## Fix

The unwind saves a height, `Accepted`, and the node refuses until its head is that high. It is the height that was given, unless a proven tip and finality are both lower. A state up to there is no sign of a loss.
`blocks.tail` has only a mark that there is such a height. If the height itself is lost, the former head is unknown, unless an earlier unwind's height is found in its place (see the review).

## Tests

The three in `offline/accepted_test.go`. The real cases failed before the fix and pass: with a peer that has every block, and with one that has only headers. The tester's case with the state kept passes too.

## Cost

If no peer has a chain that is as high as the height that was given, the node refuses, and says so. Another unwind lowers it. The progress has a new field and a new mark, in the same format.

## Review

A tester who did not write the fix ran real processes, at `7948b889` and `487927f3`. The case above holds. These four failed, in 5 runs of 5 each, and held without the last unwind.

- **Only the state showed the loss.** The head was 60, and all the files of the blocks were put back from a copy at 48. After `db unwind --to 55` the node answered at 48. The command does not take a state above the tip for a loss, and removes that witness.
- **A damaged directory at block 30 was renamed back**, as in [B483](B483-directory-renamed-back.md). After `db unwind --to 60` the node answered at 30 at once, as the command trusts the proof and ends the hearing.
- **A `blocks/` from just after an earlier unwind**, to 20, was put back after an unwind to 55. Its height passed for the latest, and a node whose only peer was behind answered at 20.
- **A sound node** at 60 was unwound to 55, and the chain went to a heavier, shorter branch. The node followed the new blocks 49 to 53, and refused. It answered before this fix.

The first two are fixed as [B572](B572-unwind-removed-the-witness.md), the third as [B574](B574-height-of-an-earlier-unwind.md), and the last as [B573](B573-heavier-head-after-an-unwind.md).
