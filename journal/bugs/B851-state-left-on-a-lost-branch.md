# B851. After a reorg, a kill and one loss, a node with its proof refused on a stopped chain

## How it showed

Found by a tester of the fix of [B575](B575-state-below-a-tip-that-was-left.md#review), on real processes, in three cases. The first came from that fix.

1. The state's checkpoint is on block 30. The node goes to 33 of a second branch, is killed, goes to 12 of a third, is killed, and loses the first branch's log.
2. It goes from 30 to 12 of another branch, is killed, and loses `blocks/`.
3. It goes from 30 to 33 of another branch, is killed, and loses the first branch's log. `audit --bad-signer --damage --nodes 3 --seed 34507 --for 110s` failed so.

Each time it regained its head, and then waited for a new block, or for a header that nobody has. Random stories showed a fourth: the checkpoint is on the head's own chain, `blocks/` is lost, and that chain loses while the node is down.

## Cause

A reorg left the state's checkpoint on the branch that had lost, until enough was written for the next. After a loss, a state on an unknown block may show that the node has been further, unless the progress names that block as left.
A name was saved only while it was above the tip, and never in `blocks.tail`.

## Fix

- The progress names the block of the state's checkpoint whenever that is worse than the tip or ruled out, on whatever branch. It comes last, so the limit of 64 never drops it, and the last name is also in `blocks.tail`.
- The commit that moves the tip writes both. If a checkpoint of such a block ends only afterwards, one more commit names it.
- A name is saved until finality has passed its height, unless its block turns out as good as the tip.
- A named state is also no sign of a loss for being far above a proven tip.

A name says only what the block's header would: that the block does not beat the recorded tip, or is ruled out. A state on any other unknown block counts as it did.

Flushing the state after such a reorg was tried as well, and left out. A kill can come before the flush, so the names are needed anyway, and it would hold up the next block for a whole checkpoint.

## Tests

In `stages/lost_record_test.go`, these failed before: `TestAPowerCutAnywhereInAReorgAndOneLossNeedNoNewBlock`, `TestTheStatesBlockStaysNamedThroughALongerBranchAndARestart`, `TestACheckpointAtAnyMomentOfAReorgIsNamedInTheTail`, `TestAReorgWhileADamagedNodeIsDownNeedsNoNewBlock` and the random stories of `TestHarmedNodesAmidReorgsComeBackWithoutANewBlock`.
`TestAStateBeyondABlockThatWasLeftIsStillAWitness` and `TestANamedBlockIsNoExcuseToAnswerBelowItOnceTheTipProvesInvalid` hold the other side. The last of these found [B856](B856-invalid-tip-took-the-floor.md).

On real processes, in one run each, the node refused in all three cases before the fix, and was live at its head after it. The audit of seed 34507 failed at step 41 before, and passes.

## Cost

The names add up to 6 KB to each commit until finality passes them, and a checkpoint above finality may cost one more commit.
`blocks.tail` has one more field, which older nodes ignore.

By reading, the wait is still possible if the node is killed between the end of a checkpoint and the commit that names it, loses that block's header, and no peer has it.

## Review

A tester who did not write the fix told random stories to real nodes with `--allow-stale-start` and no peer, at `23b14ca0`: reorgs to shorter and longer branches and back, certificates, kills, and 410 losses of `blocks/`, `state/` or one file.
After each loss the node was handed parts of the chain, old branches and invalid blocks, and then its whole chain. No answer was too low.

It did not come back in 12 stories. In six it lacked final blocks, which it takes only from a peer; in a direct trial it came back as soon as it had one. In six it had been stopped just after it was handed a heavier invalid block, and then waited for a new block.
That fits the cost of [B360](B360-tip-ruled-out-on-another-branch.md): in direct trials it happened in one of four with no pause before the stop, and in none of eight with 0.1 s or more.
Once a live node did not move to an old branch that had won again, and lacked one body of it. That was not traced: a bit of a log had been flipped, and the branch was not submitted again after that could be found.

Before this fix and that of B856, 49 losses gave ten such refusals and three answers that were too low. The tests that this page says failed before do fail with the change taken out.
