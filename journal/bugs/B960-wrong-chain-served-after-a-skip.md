# B960. After a skip, blocks that only a wrong checkpoint had made final were served by height

## How it showed

Found by reading, in the work on [B941](B941-skip-gives-up-the-slice.md), and then on real processes in 2 runs of 2 (the outside check's `wrong-then-skip`).
A node applied a branch under a checkpoint at 50, and that branch lost. It was given a right checkpoint, and skipped there beside a peer that had no older headers.
It was live on the final chain, and `getBlock` at 30 returned the block of the losing branch. A height means the head's chain (P29).

## Cause

The runs below a skip were served as final. One that a certificate ends is on the final chain, but one that a former checkpoint ends need not be. Only the headers between can show that, and no peer may have them.

## Fix

A start that replaces the checkpoint saves, as `Unbacked`, the heights that stay in the first run and that nothing else has made final. They are always the top of that run, so they count only while a run ends among them.
If such a run is left below a skip, those heights are refused with `-32004`, are not offered to peers, and cannot be exported. They stay on disk. Once the headers between have come, they are served again, or the node halts.

A checkpoint that was replaced under an older version has left no such record, and its blocks are served as before.

## Tests

`TestNoBlockOfAWrongCheckpointIsServedAfterASkip` has an archive and a pruning node, each after one wrong checkpoint or two, and a power cut. `TestTheBlocksOfAFormerCheckpointAreServedOnceTheyAreLinked` has a right one. Both fail without the fix.
`TestTheBlocksOfAFormerCheckpointAreServedAfterASkipIfACertificateFollowedThem` guards against refusing too much.

On real processes `wrong-then-skip` passes. Three nodes, with a history of 10, of a day and of all, had a certificate for block 10 and a wrong checkpoint at 50. After the skip and after a restart they served, offered and exported blocks up to 10, and refused those tried from 11 to 50.
They passed `db check`, and halted once a peer with every header came.

## Cost

If the former checkpoint was right, and no certificate had followed it, the blocks above the last certificate are refused after a skip until the headers between have come. The progress gains at most one span for each replaced checkpoint.

## Review

A tester who did not write the fix ran four nodes as real processes, two archives and two with `--history 10`. Each had applied a losing branch under one to three wrong checkpoints, in rising or falling order, and two had starts without the flag between.
Each skipped twice, with `db check --repair` before and after the first skip. One then lost its state, and one its `blocks.tail`. Every height was asked for after each skip and once a peer with every header had come.
None served a block or header of that branch, an export of it was refused, and all halted in the end. What they offer to peers was only read. The two tests that are said to fail without the fix do.

**The fix refuses too much in one case:** [B961](B961-certificate-after-a-replaced-checkpoint.md), if the certificate for those blocks comes after the checkpoint was replaced.
