# B331. A checkpoint that is replaced amid a deep reorg can leave a sound disk looking as if it had lost data

## How it showed

Found by a reviewer of the fix of B303.

In a review of [B303](B303-start-amid-linking-a-trunk.md), in one of about 9,000 random stories with checkpoints. It needs no trunk.

## Cause

Linking the first checkpoint deleted blocks 39 to 43 of the old chain, while the state on disk was still at that chain's block 110. With the next checkpoint the start no longer had that run of final headers.
So nothing showed why those blocks were gone, and the state was far above the saved tip.

## Fix

The progress keeps the greatest height that any tip has had (`HighestTip`). If the start has [proved](B08-answers-from-the-past.md#the-stamps) that record to be the latest, a state up to that height shows no loss, whatever has ruled its branch out.
So nothing need show why the blocks are gone, and deleting them need not wait for the state to be flushed.

A record without that proof is judged as before, since the state may be all that shows it to be an older copy. So a copy that is taken after such a power cut, and started with another checkpoint, still waits for a new block.

Having `trunkIsRuledOut` judge every state, and by the runs in memory, did not help: the new checkpoint is not among them until the state has been placed.

## Tests

`TestAStateThatANewCheckpointRulesOutShowsNoLoss` is the first case, and was expected to fail.

## Cost

One more number in the progress.

## Review

A tester who did not write the fix read it, and ran three related cases on real processes, in which kills after a reorg had made a sound disk look damaged. All passed. 382 starts amid random kills and reorgs reported no loss.
The case with two checkpoints was not run.

A storm with power cuts (seed 371), before this fix, left a sound node saying that it had lost its former head. Its record fits this cause: a state on disk 16 blocks up a branch that finality had passed, and then kills early in a start.
Real processes that were put through those steps refused in the same words before the fix, with no damage reported, and went live with it. Without the second kill, or with a branch of 6 blocks, both builds went live.

A second tester gave a real node a newer checkpoint at about one start in three, amid reorgs of up to 15 blocks, stops and kills, and it reported no loss. That does not aim at the first case, which has still not been run on real processes.
