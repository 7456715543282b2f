# B331. A checkpoint that is replaced amid a deep reorg can leave a sound disk looking as if it had lost data

**Open.** A node is given a `--checkpoint` that rules out its chain far below the head, loses power while it links that, and is started with another. It can then say that it has lost data, and refuse queries
until a new block is signed, in spite of `--allow-stale-start`. No answer is wrong, and on a running chain the next block ends it. Keep a checkpoint until the node has gone live with it.

## How it showed

Found by a reviewer of the fix of B303.

In a review of [B303](B303-start-amid-linking-a-trunk.md), in one of about 9,000 random stories with checkpoints. It needs no trunk.

## Cause

Linking the first checkpoint deleted blocks 39 to 43 of the old chain, while the state on disk was still at that chain's block 110. With the next checkpoint the start no longer had that run of final headers.
So nothing showed why those blocks were gone, and the state was far above the saved tip.

## Fix

None yet. Having `trunkIsRuledOut` judge every state, and by the runs in memory, did not help: the new checkpoint is not among them until the state has been placed.
Judging by the new checkpoint itself was not tried, as a wrong one could then hide a real loss. Left to try: flush the unwound state before deleting blocks that it had passed.

## Tests

`TestAStateThatANewCheckpointRulesOutShowsNoLoss` is the first case, and is expected to fail. Real processes were not tried.

## Cost

None yet.
