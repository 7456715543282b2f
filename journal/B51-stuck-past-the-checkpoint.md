# B51. A node with a checkpoint was stuck beside a peer from which an empty disk would sync

## How it showed

A node came back after its only peer had pruned its next block, and stayed there. A liar could cause the same by serving an old snapshot first, or hold a snapshot up with one old block every 25 s.

## Cause

A node skipped only while its head was below the checkpoint, and any block began the wait again.

## Fix

- A node with a checkpoint skips whenever a final block is missing for 30 s. Past the checkpoint, time in which no peer is heard does not count, and within 64 blocks of finality it waits for 10 minutes, since a slow link is then the likelier cause.
- The first chunk must be above the block that never came, and a restart keeps the snapshot.
- A snapshot that lacks over 64 blocks must get 16 in each wait, which is more than the chain signs.

A peer that sends the next block every 25 s still keeps a node with a whole state from skipping, as [the promises](../docs/promises.md) have it. So does one that sends 16 to a snapshot, which then gains on the chain.

## Tests

The first cases pass: `TestBugAPeerThatServesAnOldSnapshotFirstStrandsANewNode`, `TestBugAPeerThatDripsOldBlocksHoldsASnapshotUp`,
`node.TestBugANodeBegunAtACheckpointIsStuckBesideAPeerFromWhichAnEmptyDiskSyncs`, which is a long test, and the outside check's `no-holder`.
`internal/stages/checkpoint_test.go` has tests of the outage, the longer wait and the restart.

## Cost

A node with a checkpoint that is over 64 blocks below finality, and whose peers all withhold one block for 30 s, now fetches the whole state, and an archive gains a gap.
On a link that is slower than the chain, a snapshot may be begun again until its wait has doubled enough.
