# B602. A checkpoint that was lowered still vouches for an invalid block

## How it showed

Found by a tester of the fix of B582, on real processes, against P38.

Block 40 of the final chain is invalid. An archive at block 20 skips to the state at 80 under a checkpoint at 70. In each of these cases it ends with a checkpoint at 30 and no gap. It refuses block 40 as invalid, but is live and answers queries, in 3 runs of 3 each:

- The block adds no weight. The checkpoint is lowered to 30, and then the gap is filled.
- So too, but the node had first been given the checkpoint at 30, and had halted. It took the state under the one at 70, which was then taken back.
- The block's body miscounts its writes. The gap is filled, and then the checkpoint is lowered.

It halted on either flaw if the checkpoint was 30 throughout, and on the miscount if the checkpoint was lowered before the gap was filled (one run each).

## Cause

Headers up to the base are judged only by `Syncer.judgeHeaders`, once, from the checkpoint of that time. The repairer links lower ones by their hashes alone, and `Repairer.judge` does not see the parent.
Payloads are judged only as they leave a gap. Nothing records up to which height a checkpoint has spared blocks, and `InvalidInGap` is set only for a payload that was judged.

## Fix

One rule covers this and [B603](B603-verdict-lost-with-the-blocks.md): **a verdict does not depend on the checkpoint, and is never lost. The checkpoint decides only whether it halts the node.**

The repairer judges every block up to the base that it reads or links, also below the checkpoint: its payload, its mark, and its header against its parent. Stretches come in any order, so each takes in the header on either side.
`Syncer.judgeHeaders` likewise begins at the node's first header. The highest invalid block is saved as `InvalidInGap`, and a start halts at once if its checkpoint is below that.
A snapshot saves its verdict only with its base, since until then a wrong checkpoint can be taken back with its chain.

A payload that the node never keeps is still never read, under any checkpoint.

## Tests

Both cases of `stages.TestALoweredCheckpointNoLongerVouchesForAnInvalidBlock` have lost their marks. They fail without the fix, as do `TestAHeaderThatWasLinkedUnderAHigherCheckpointHaltsUnderALowerOne`
and `TestAHeaderBelowACheckpointThatWasRaisedHaltsOnceThatIsTakenBack`.

## Cost

Blocks that fill a gap below the checkpoint are parsed, and given to the embedder's rule, too. Each step of a repair reads two more headers. Gaps that an older version has filled are not judged again.

## Review

A tester who did not write the fix reran the three cases on real processes, once each, and the node halted and gave no answer.
An embedder's node that filled its gap under a checkpoint above a block that its rule refuses stayed live. After a kill it halted under a lower one, and it was live under a rule that allows the block. Nothing was found.
