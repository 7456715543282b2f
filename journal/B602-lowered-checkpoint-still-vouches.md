# B602. A checkpoint that was lowered still vouches for an invalid block

**Open.** A node that fetched its state under a checkpoint above an invalid final block may stay live when it is given a checkpoint below that block, even if it had once halted on it. It does not serve the block. To judge those blocks, sync into an empty directory.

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

None yet, and this has not been tried. Have `inspection.run` check each header above the checkpoint and up to the base against its parent, also when it links, and pass a failure to `HaltOnInvalidInGap`.
When a start lowers the checkpoint, `ReadProgress` should add the heights above the new one, up to the old one or the base, to the gaps. The repairer then reads and judges them, and fetches only what is missing.
A node that has halted on a final block should also save that block as `InvalidInGap` does, so that it halts at once under any checkpoint below it.

## Tests

Both cases of `stages.TestALoweredCheckpointNoLongerVouchesForAnInvalidBlock` are expected to fail.
