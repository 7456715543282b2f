# B1144. A node that had lost an old block tried to repair its state from its own blocks

## How it showed

Report `t-stages/03`. Found by a tester (a model) of the newest fixes, on real processes. A node that had pruned nothing had a gap which no peer could fill. Its repair of a damaged state never ended, though the peer had the parts. With a lost `.history` file and no peer, it emptied its state (P13).

## Cause

A node counted as able to replay if it had pruned and skipped nothing. Its gaps were not looked at.

## Fix

It counts so only if the blocks in its gaps can be read. Otherwise it repairs its state as a pruned node does. With no peer, it also reads all its blocks before it ends the wait for a final head. The tools empty no damaged state while a gap is listed.

A bad block that only the repair itself finds is asked of peers. If none sends it for as long as the state would take to fetch, and at least 30 s, the node empties the parts that it had begun to build, and asks for those instead.
A node with a checkpoint used to skip ahead at that point, and gave up all that was sound. Reading every block before the repair was rejected: a block is usually to be had, and a node without a checkpoint may have no use for peers' parts.

## Tests

`TestAnArchiveWithAGapFetchesTheLostPartsOfItsState`, `TestAnArchiveWithAGapAndNoPeerKeepsAStateThatHasLostItsUndo`, `TestAnArchiveWithNoPeerReadsItsBlocksBeforeItGivesUpAStateThatHasLostItsUndo` and `TestAToolKeepsTheDamagedStateOfAnArchiveWithAGap` were seen to fail without the fix. So was `TestAnArchiveThatFindsABadBlockAmidItsRepairFetchesTheLostParts`. `TestAPowerCutAnywhereWhileAnArchiveTurnsToItsPeersCostsNoSoundPart` holds that with and without a checkpoint.

## Cost

An archive with a gap and a checkpoint may move its base in a repair. One without a checkpoint may have to replay, as in [B1127](B1127-pruned-node-replays-for-one-bucket.md).
