# B1127. A pruned node without a checkpoint replays the chain, if a value that it has lost is overwritten before its repair

**A limit.** A pruned node without a checkpoint [replays the whole chain](../../docs/limits.md#a-replay-without-a-checkpoint), if an old value that it has lost is overwritten before its repair.

If a lost value has been swept into its bucket, shared its group or lost its key too, is in no saved block, and a final block above the node's head has replaced it, the node fetches and replays every block, or waits for them, until its operator gives it the checkpoint that it names.

## How it showed

Report `record/24`, known as `B58` (a). Found by a tester (a model), on real processes: one bad bit cost a replay whenever finality had passed the node's head. P71 allows the replay, but P13 and P18 promise more.

## Cause

Without a checkpoint a node must check every root from block 0 (P3, P7). Peers have the state only from their finalized block up. Once that was above the node's former head, it gave the repair up without asking them.

## Fix

A running node now [patches a bad sector at its head](../patching-at-the-head.md), before finality can pass that. What follows is for the salvage.

The node now takes the later chunks, and tries to finish at its former head. It undoes the writes that the blocks between made to those chunks: each such key gets its last value in the saved diffs, or is taken to be new.
The signed root of the former head proves or refutes that guess, so no root is passed over. A wrong guess is dropped, and the import is set aside as before, but now complete. So it is if peers send no chunk for as long as the state would take to fetch.

The guess is right more often the less is fetched. A bad bit or sector used to cost its bucket, of some dozens of keys. It now costs its groups, of at most four keys each, and nothing if it lies in the bucket's list of groups.

A node that had also lost `blocks/` set its import aside, but did not name the checkpoint (P71). It does now.

Four narrower cases were fixed later.

- **A value that waited for the sweep leaves its hash behind,** and a root needs no more. The salvage lists such hashes. If the plain guess fails, the node puts them back as leaves without values, and checks the root of its former head.
  It then applies the later final blocks, each with its root, its header and the embedder's rule, until all those leaves are replaced (`lostvalues.go`). Only that state is published, since one with such a leaf could be neither read nor swept.
  The first version did not tell subscribers of the blocks that it had applied.
- **The guess was given up beyond 4,096 chunks,** which is all that the manifest lists. Beyond those, a key is now taken to be from a later chunk if it has the value of a later write.
- **Only 256 KiB of [the sound values under the chunks](B1433-later-chunk-replaces-a-sound-value.md) were kept,** and values that no block had changed used that up. Those that a chunk does change now have room up to 1 MiB.
- **A key that was alone in its group leaves its hash behind too,** since the group's hash is then its leaf's. Every entry of over 2 KiB is alone. If the key can still be read from the damaged bytes, the salvage lists that hash with the others.

## What cannot be fixed

Let a key's value be lost, and let a block above the node's head overwrite it. To check that block's root, the node must show that the state before it has the parent's root, which takes the hash of the old value.
Neither a later chunk nor a saved diff has that. Only the pruned block that wrote it does, and nothing says which block that is. So the node must fetch old blocks, or pass over a root, which only a checkpoint allows.

A lost `.extents` file is thousands of such chances. The earlier store could work out a lost file of recent patches from the saved diffs. Recent writes are now in `.values` files, which are found again in the same way; an `.extents` file has the only copy of old keys.

The hash of a lone entry is of no use if its key is lost too. Any key of the group gives the same root with it, so the node could not tell a block that replaces the key from an invalid one that adds a neighbour and drops it (P3).

A single flipped bit could be found by trying each, and the group's hash would prove it. That was not tried: it does nothing for a lost sector, and the many tests that flip a bit would no longer reach the repair.

The repair also gives up beyond 4,096 lost values or 1 MiB of replaced ones, if the block that replaces a lost value is more than 32,768 blocks on, or if that value's page overflows first.

## Tests

`TestALostPartIsTakenFromALaterBlockIfTheRootProvesIt` is the case that was expected to fail before. `later_chunks_test.go` also cuts the power at every write of it, and loses `blocks/` too. In `statedb`, see `backdate_test.go` and `TestABadBitCostsAtMostAGroupOfItsBucket`.

`TestALostValueThatIsReplacedCostsNoReplayIfItsHashIsLeft`, `statedb.TestMoreLaterChunksThanAreListedAreTakenBack` and `statedb.TestSoundValuesThatLaterChunksAgreeWithDoNotCrowdOutThoseThatTheyReplace` failed without the first three of those fixes.
`lost_value_test.go` also cuts the power at every write, and offers blocks with a wrong root, a wrong weight and a broken rule.
`statedb.TestTheHashOfAGroupOfOneKeyServesUntilABlockReplacesItsValue` failed without the fourth, and `TestARootThatDropsALostKeyForANeighbourIsNotPassedOver` offers that invalid block. Those four fixes were not run on real processes.

`TestANodeThatMustReplayForALostValueKeepsItsStateAndNamesACheckpoint` and `TestANodeThatMustReplayForALostFileOfBucketsKeepsItsStateAndNamesACheckpoint` hold the limit. `TestAReplayNeverTakesTheRoomOfASalvage` failed while a short disk cost the sound parts.
The first used to lose a waiting value. That case is now `TestAValueThatWaitedForTheSweepMayBeOverwrittenBeforeItsRepair`, and the tests of the replay lose a swept one.
`TestALostFileOfBucketsCostsANodeWithoutACheckpointAtMostAReplay` and `TestACheckpointFinishesARepairFromWhatAReplayHasKept` hold what it may cost.

## Cost

A replay that is needed begins later, by the time to fetch the lost parts and the blocks up to them.
During a repair the manifest has two more optional fields, and may be about 2 MB longer.
