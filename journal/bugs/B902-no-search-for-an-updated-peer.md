# B902. A signer's node whose slots are full of peers that missed a rotation does not look for one that has it

**Fixed** by deleting the roll call, and with it the wait for a peer that has the new genesis ([a group's member](../group-member.md)). The rest of this page describes `d759740e`.

## How it showed

Found by the review of B900, on real processes.

The signer's node had no pins, and its eight slots (`--max-peers 8`) were held by nodes that had missed the rotation. One other node, also full, had it.
The new key signed nothing in the 100 s watched, in 4 of 4 runs. Before that fix the updated node had six blocks within 14 s (3 of 3).

## Cause

A roll call leaves out the peers that would refuse the next block, but nothing replaces them. It used to be the new key's first block that parted the node from them, and that block now waits for the roll call.
Its feelers did reach the updated node, and hung up, since that was not ahead.

## Fix

None stands. `tessel peers add` on both nodes ended the wait (2 real runs). On the signer's alone it did not (3).

**An attempt, undone.** A node with no pins, an unanswered roll call, and only peers that had missed a rotation, kept the first visit or feeler that had its own keys, in place of its newest random peer.
With 18 simulated nodes, the seeds of 24 on which no roll call was answered in two minutes fell from 22 to none if the updated node had room, and to 12 if it was full. With 19 real nodes in one process they fell from 4 of 4 to none.
Naming a time to come back to a node with the same keys did not help the rest.

But anyone can claim those keys. [The review](#review) showed that a liar then gets a protected slot and starts the signer, which confirms blocks that no honest node has. That is worse than a chain that waits for its operator.

## Tests

`core.TestBugASignerWithFullSlotsNeverLooksForAnUpdatedPeer` is expected to fail. The two tests of the attempt went with it.

## Cost

None.

## Review

This is of the attempt. A tester who did not write it ran it on real processes, at `b7505412`, beside a build with only the fix switched off. The signer's node had eight slots and no pins, and twelve nodes had missed the rotation.
When nobody could dial the signer's node, the new key signed 45 s after an updated node's start, and without the fix not in 60 s (one run each).

Then five or ten liars that listen claimed the new keys:

- **If they answer the roll call, one of them starts the signer** (6 of 6 runs; 0 of 3 without the fix), also if nobody can dial its node. The first block parts that node from every honest peer, so it is left with liars alone, and confirms blocks that no honest node has ([B866](B866-signing-beyond-a-cut.md)).
  **The liar's slot is then protected.** It was the oldest random peer, and by reading is also saved as an anchor.
  Once the honest nodes were updated, they had those blocks within 2 to 15 s (3 runs). No standby was run.
- **If they answer no ping, the fix itself seats the peer that prevents the search.** Each that was dropped as silent was soon followed by another, and nothing was signed in the 60 s after the start of an updated node with room (2 of 2). Nor was it without the fix (one run).
- If they leave at once, only the newest random slot changes hands, 19 times in 40 s, and the node dials about four times as often as without the fix. It signed 7 and 9 s after an updated node's start.

Both new tests fail without the fix. The changes to existing tests only add to their rigs, and the marked one has the limits that it had.

Another tester checked the undoing. `ae5108ae` changes exactly the lines of Go that `fd830423` did, in reverse, and leaves those files as they were before it. Otherwise it touches only this bug's own records.
The tests of `peerset` pass, and the marked test fails on three seeds. No real node was run for that.
