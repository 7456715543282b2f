# B902. A signer's node whose slots are full of peers that missed a rotation does not look for one that has it

**Open.** No data is lost and no answer is wrong, but the chain stops. It is a regression from the fix of [B900](B900-pins-that-missed-a-rotation.md), which is kept because confirmed blocks were replaced without it.

## How it showed

Found by the review of B900, on real processes.

The signer's node had no pins, and its eight slots (`--max-peers 8`) were held by nodes that had missed the rotation. One other node, also full, had it.
The new key signed nothing in the 100 s watched, in 4 of 4 runs. Before that fix the updated node had six blocks within 14 s (3 of 3).

## Cause

From reading the code: a roll call leaves out the peers that would refuse the next block, but nothing replaces them. It used to be the new key's first block that parted the node from them, and that block now waits for the roll call.

## Fix

None has been tried. The node would have to give up such peers while a roll call goes unanswered, which changes how peers are chosen.

`tessel peers add` on both nodes ended the wait (2 real runs). On the signer's alone it did not (3).

## Tests

`core.TestBugASignerWithFullSlotsNeverLooksForAnUpdatedPeer` has 18 simulated nodes, and makes roll calls for two minutes. On three seeds of four none is answered. On all four one is if there are free slots, or if the two nodes pin each other.
