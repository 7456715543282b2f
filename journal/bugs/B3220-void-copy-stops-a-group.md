# B3220. A group that had carried on from a re-signed header never signed again

**Fixed.** A group with a genesis file from before a rotation took over from a true block under the retired key's signature. With the right file it stopped for good, and blamed the file or its journal.

## How it showed

A tester (a model) followed [B3062](B3062-resigned-final-header.md) into the signer's journal, by reading, and then showed it with a simulated group. It takes an old file at the signers and their nodes, as from a backup, and a thief who feeds those nodes. A lone signer went on, on real processes.

## Cause

The journal knows a disowned header by its hash, which does not cover the signature. The leader would not give that header up, since its node had the block, and `overrule` makes the same check. Standbys stopped once it was final.

## Fix

If the journal only moved to the header, and the node has it with a right signature, the leader moves to the node's head and marks nothing invalid. A majority must have the file, as for any disowned block. That later move ends the disowning.

## Tests

`sequencer.TestAGroupThatCarriedOnFromAVoidSignatureGoesOnWithTheRightFile`, which failed before the fix.

## Cost

One more call to the node at each try, while the journal ends in a disowned header. A member of `28fb20fa` still stops there.
