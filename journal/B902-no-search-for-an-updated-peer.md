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
