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
