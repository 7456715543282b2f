# B902. A signer's node whose slots are full of peers that missed a rotation does not look for one that has it

**Partly open.** It now keeps such a node if that admits it, but one that is full may go on refusing it. No data is lost and no answer is wrong, but the chain stops. It is a regression from the fix of [B900](B900-pins-that-missed-a-rotation.md), which is kept because confirmed blocks were replaced without it.

## How it showed

Found by the review of B900, on real processes.

The signer's node had no pins, and its eight slots (`--max-peers 8`) were held by nodes that had missed the rotation. One other node, also full, had it.
The new key signed nothing in the 100 s watched, in 4 of 4 runs. Before that fix the updated node had six blocks within 14 s (3 of 3).

## Cause

A roll call leaves out the peers that would refuse the next block, but nothing replaces them. It used to be the new key's first block that parted the node from them, and that block now waits for the roll call.
Its feelers did reach the updated node, and hung up, since that was not ahead.

## Fix

If a node has no pins, its last roll call is unanswered, and every peer has missed a rotation, **it keeps the first visit or feeler that has its own keys** (`Set.adoptForRollCall`). That takes the place of its newest random peer.
It does not if any peer has a list that its own does not extend. It may then be the one that has missed a rotation, and must not look for another that has too.

**What is left.** An updated node with few inbound slots, for which many others compete, refuses the feeler as full. It names no time to come back, since the two heads are equal.
Naming one to a node with the same keys was tried, and dropped: 24 of 48 simulated seeds still failed, probably because a node with under three inbound slots has no seat for a guest.
The search also goes at the feelers' pace, so it can be long where few of many nodes are updated. One peer that claims other keys than an earlier list, and does not answer, prevents it.

Before this fix, `tessel peers add` on both nodes ended the wait (2 real runs). On the signer's alone it did not (3).

## Tests

The tests in `core` have 18 simulated nodes, and make roll calls for two minutes. These are the seeds, of 24, on which none was answered:

| The updated node | Before | After | Test |
|---|---|---|---|
| has the usual slots | 22 | 0 | `TestBugASignerWithFullSlotsKeepsAnUpdatedNodeThatHasRoom` |
| has eight | 22 | 12 | `TestBugASignerWithFullSlotsNeverLooksForAnUpdatedPeer`, which is expected to fail |

`peerset.TestOnlyASignerAmongPeersThatMissedARotationGivesASlotToANodeWithItsKeys` has each condition, and holds that only the newest slot changes hands.

The first case was run again with 19 real nodes in one process, both updated ones with eight slots. Without the fix nothing was signed in 100 s, in 4 of 4 runs. With it the new key signed within a second of the updated node's start, in 4 of 4.

## Cost

While a signer is stopped in this way, a liar that claims its keys can win one random slot that is not protected, and answer its roll call. It could already answer one as an inbound peer ([B866](B866-signing-beyond-a-cut.md)). No message has changed.

## Review

A tester who did not write the fix ran it on real processes, at `b7505412`, beside a build with only the fix switched off. The signer's node had eight slots and no pins, and twelve nodes had missed the rotation.
When nobody could dial the signer's node, the new key signed 45 s after an updated node's start, and without the fix not in 60 s (one run each).

Then five or ten liars that listen claimed the new keys:

- **If they answer the roll call, one of them starts the signer** (6 of 6 runs; 0 of 3 without the fix), also if nobody can dial its node. The first block parts that node from every honest peer, so it is left with liars alone, and confirms blocks that no honest node has ([B866](B866-signing-beyond-a-cut.md)).
  **The liar's slot is then protected, contrary to what Cost says.** It was the oldest random peer, and by reading is also saved as an anchor.
  Once the honest nodes were updated, they had those blocks within 2 to 15 s (3 runs). No standby was run.
- **If they answer no ping, the fix itself seats the peer that prevents the search.** Each that was dropped as silent was soon followed by another, and nothing was signed in the 60 s after the start of an updated node with room (2 of 2). Nor was it without the fix (one run).
- If they leave at once, only the newest random slot changes hands, 19 times in 40 s, and the node dials about four times as often as without the fix. It signed 7 and 9 s after an updated node's start.

Both new tests fail without the fix. The changes to existing tests only add to their rigs, and the marked one has the limits that it had.
