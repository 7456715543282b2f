# B51. A node with a checkpoint was stuck beside a peer from which an empty disk would sync

**Partly open.** A node with a checkpoint whose state is far behind stays there for as long as some peer sends it an old block every 25 s, though an empty disk would sync from its honest peers.
A liar can bring that about by being the first to serve a new node, with an old state. It can prolong an old snapshot in the same way, with 16 blocks in each wait, which may be 64 minutes long.
The node refuses queries meanwhile. To avoid it, give a recent `--checkpoint`; to end it, start on an empty directory with one.
No fix was tried: the node cannot tell such a peer from a slow honest one, so a cure has to fetch a snapshot while it goes on replaying. `TestBugAPeerThatDripsOldBlocksKeepsANodeAtAnOldState` shows it.

## How it showed

A node came back after its only peer had pruned its next block, and stayed there. A liar could cause the same by serving an old snapshot first, or hold a snapshot up with one old block every 25 s.

## Cause

A node skipped only while its head was below the checkpoint, and any block began the wait again.

## Fix

- A node with a checkpoint skips whenever a final block is missing for 30 s. Past the checkpoint, time in which no peer is heard does not count, and within 64 blocks of finality it waits for 10 minutes, since a slow link is then the likelier cause.
- The first chunk must be above the block that never came, and a restart keeps the snapshot.
- A snapshot that lacks over 64 blocks must get 16 in each wait.

## Tests

The first cases pass: `TestBugAPeerThatServesAnOldSnapshotFirstStrandsANewNode`, `TestBugAPeerThatDripsOldBlocksHoldsASnapshotUp`,
`node.TestBugANodeBegunAtACheckpointIsStuckBesideAPeerFromWhichAnEmptyDiskSyncs`, which is a long test, and the outside check's `no-holder`.
`internal/stages/checkpoint_test.go` has tests of the outage, the longer wait and the restart.

## Cost

A node with a checkpoint that is over 64 blocks below finality, and whose peers all withhold one block for [long enough](B111-needless-skips.md), now fetches the whole state, and an archive gains a gap.
On a link that is slower than the chain, a snapshot may be begun again until its wait has doubled enough.

## Review

Someone who did not write the fix tried to break it. It made sound nodes give up their state too readily, which is [B111](B111-needless-skips.md), and it leaves open what is said at the top.
