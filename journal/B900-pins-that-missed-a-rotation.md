# B900. Pins that had missed a key rotation let two signers confirm rivals

## How it showed

Found by the second review of [B866](B866-signing-beyond-a-cut.md), on real processes.

The key changed at block 4. The nodes of a signer and a standby had the new genesis file, and their three pins the old one. Nothing was cut.
The signer confirmed block 4, which the pins refused, and was stopped. The standby confirmed another. Once the pins were updated, one of the two was replaced.

## Cause

A roll call counted every pin that answered. But a pin that refuses a block cannot tell a standby of it.

## Fix

**A peer that would refuse the next block does not count in a roll call.** Its hello has the hash of its list of keys, and `RefusesNext` in `core/tip.go` judges that:

- If the node's own list extends the peer's, it knows which key the peer expects for the next block. The peer counts if that is the right one. So the old key signs its last block whoever has yet to be updated.
- Any other list cannot be read from its hash. The peer counts, except for the first block of one of the node's own rotations. Otherwise a roll-out that reaches the pins first would stop the chain.

If too few answer, `tessel_freshStatus` says in `unrotated` how many were left out. The sequencer's error gives that number, and says to restart them with the same genesis file.

A peer with a rotation that the node does not know of still counts. That is left in [B866](B866-signing-beyond-a-cut.md).

## Tests

`core.TestAPinThatWouldRefuseTheNextBlockAnswersNoRollCall` has eight pairs of lists. `sequencer.TestANewKeySignsOnlyOnceThePinsWouldTakeItsBlock` takes real nodes through a rotation. Both fail without the fix.

The first case was run again on real processes, and a block was replaced before the fix (one run). After it nothing was signed with three or two pins on the old file, and the chain went on with one (one run each).
In two more runs the three pins were then updated, and the signer went on from block 4 with no rival.

## Cost

The new key's first block waits until a majority of the pins, or any peer if there are none, have the new file. `AllowIsolated` and `AllowRivals` skip this, like the rest of the roll call.
That block also waits if the pins already list a later rotation that the signer's node lacks, until that node has the same file. The status has one more field. The protocol is unchanged.
