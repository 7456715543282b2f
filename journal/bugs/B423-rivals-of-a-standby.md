# B423. After a reorg to a lighter final branch, a sequencer signed rivals of a standby's blocks

## How it showed

Found by a tester of the clients, on real processes.

A signer reached block 20, unwound to 5 and finalized a rival of 6. It was paused, and a standby sealed 7 to 11. When it woke it signed 7 to 12, though its node's head was the standby's,
and a write that had been confirmed to the standby was gone.

## Cause

The sequencer took any block for its own that did not beat the heaviest that it had ever handed over. That was still block 20.

## Fix

It remembers which blocks above finality are its own. It signs nothing while the node's best block beats the last confirmed block of its branch, unless that best block is one of them.

## Tests

`TestAStandbysBlockStopsTheSigningThoughABranchThatWasLeftIsHeavier`. The tester's case passes on real processes.

## Cost

40 bytes for each block above finality. After an `Unwind`, a heavier block that the sequencer signed before it was last opened, and did not replay then, counts as another's, and it must be opened again.

## Review

A tester who did not write the fix ran the first case again on real processes, and three more, and found no fault. A standby's blocks stopped a signer that was on a lighter branch which was not final,
and one that had signed further while its node was down. Its own heavier branch did not stop it, after it was opened again and its node was restarted.
