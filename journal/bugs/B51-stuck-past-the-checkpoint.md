# B51. A node with a checkpoint was stuck beside a peer from which an empty disk would sync

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node came back after its only peer had pruned its next block, and stayed there. A liar could cause the same by serving an old snapshot first, or hold a snapshot up with one old block every 25 s.

After the first fix, a liar that sent one old block every 25 s still kept a node at an old state for as long as it liked. With 16 blocks in each wait, which may be 64 minutes long, it prolonged an old snapshot.

## Cause

A node skipped only while its head was below the checkpoint, and any block began the wait again. The pace of the blocks alone cannot tell a dripping peer from an honest one behind a slow link.

## Fix

- A node with a checkpoint skips whenever a final block is missing for 30 s. Past the checkpoint, time in which no peer is heard does not count, and within 64 blocks of finality it waits for 10 minutes, since a slow link is then the likelier cause.
- The first chunk must be above the block that never came, and a restart keeps the snapshot.
- A snapshot that lacks over 64 blocks must get 16 in each wait.
- A node that is not gaining on the chain [takes a sample](../../docs/storage.md#skipping-ahead) of the recent state, while it goes on with its blocks. It skips if the sample shows that its link is not the limit,
  and that the state would come in under half the time. The same rule holds below the checkpoint, above it, and for a snapshot that lacks only blocks. The old state is kept until the new root is checked.

A wait that grew with a snapshot's size used to begin again from nothing, which failed the outside check's `returning` once on a busy machine. It is now only prolonged: `TestAWaitThatGrowsWithTheStateIsNotBegunAgain`.

Demanding more blocks in each wait was the first fix's way. It is not enough: any figure that a slow honest link can meet, a liar can too.
A liar that wants to keep a node now has to send it blocks at 1.25 times the chain's pace, at which the node catches up.

## Tests

The first cases pass: `TestAPeerThatServesAnOldSnapshotFirstCannotStrandANewNode`, `TestAPeerThatDripsOldBlocksCannotHoldASnapshotUp`, `TestAPeerThatDripsOldBlocksDoesNotKeepANodeAtAnOldState`,
`node.TestANodeBegunAtACheckpointSyncsFromAnyPeerFromWhichAnEmptyDiskDoes`, which is a long test, and the outside check's `no-holder`.
`internal/stages/checkpoint_test.go` has tests of the outage, the longer wait and the restart.
`internal/stages/skip_test.go` has those of the sample: three nodes and a snapshot that must skip, and four nodes that must not. Their links are simulated.

On real processes, an archive that served old blocks at half the chain's rate stood in for the liar, beside a peer that had pruned them. The node did not ask it for the very next block within 30 s, and so skipped by the first rule.
With that rule taken out, it skipped after its sample and was live a second later.

## Cost

A node with a checkpoint that is over 64 blocks below finality, and whose peers all withhold one block for [long enough](B111-needless-skips.md), now fetches the whole state, and an archive gains a gap.
So does one whose only source of old blocks is honest, but too slow to catch up from, while the state is to be had much sooner. The archive fills that gap once it is at the tip.
On a link that is slower than the chain, a snapshot may be begun again until its wait has doubled enough.
A node that is slower than the chain spends 20 s of its link on a sample after 2 minutes, and then ever more rarely, down to once in 64 minutes.

## Review

Someone who did not write the first fix tried to break it. It made sound nodes give up their state too readily, which is [B111](B111-needless-skips.md), and it left the dripping peer.

Someone who did not write the sample then tried to make a sound node skip. A period that ended amid an outage was blamed on the peers, and if they came back during the sample the node skipped, however fast its blocks then came.
Such a period is now void: `TestAPeriodThatEndsInAnOutageLeadsToNoSkip`. By reading, a liar can bring about a skip only by sending proved state quickly while no peer delivers blocks at 1.25 times the chain's pace.
Blocks that come quickly during the sample do not prevent a skip, since a dripping peer sees the sample and could send a few then. Why the archive's next block did not come in the real run is [B262](B262-capped-archive.md).
A third reviewer read the rule about outages, and found nothing.
