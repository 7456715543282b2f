# B900. Pins that had missed a key rotation let two signers confirm rivals

The roll call has since been deleted, with this fix and its tests. Only [a group](../group-member.md) now fails over, and it does not go by what peers know.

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

A peer with a rotation that the node does not know of still counted. Since [B975](B975-pins-with-an-unknown-rotation.md) a peer tells its keys, and this rule, now `refusesByHash`, is only for one that does not.

## Tests

`core.TestAPinThatWouldRefuseTheNextBlockAnswersNoRollCall` has eight pairs of lists. `sequencer.TestANewKeySignsOnlyOnceThePinsWouldTakeItsBlock` takes real nodes through a rotation. Both fail without the fix.

The first case was run again on real processes, and a block was replaced before the fix (one run). After it nothing was signed with three or two pins on the old file, and the chain went on with one (one run each).
In two more runs the three pins were then updated, and the signer went on from block 4 with no rival.

## Cost

The new key's first block waits until a majority of the pins, or any peer if there are none, have the new file. `AllowIsolated` and `AllowRivals` skip this, like the rest of the roll call.
That block also waits if the pins already list a later rotation that the signer's node lacks, until that node has the same file. The status has one more field. The protocol is unchanged.

## Review

A tester who did not write the fix ran it on real processes, at `80bfd86a`. No confirmed block was seen to be replaced. The first case now signs nothing with three pins on the old file, and goes on with one (one run each).
Both new tests fail if the roll call ignores the keys. The changes to existing tests only add to their rigs.

Rotations that followed [the guide](../../docs/launching.md#rotating-the-sequencers-key) did not wait for the fix:

- **Planned**, with three pins (6 runs) and with none (10): the signer's node first, last or in between, and peers of this build, of the one before, and of one without `Tip`. The longest gap was 6 to 9 s, while nodes restarted, except for [B901](B901-restart-beside-the-only-peer.md).
- **At once**, with N the next block or below blocks of the old key that were not final (3 runs), and **taken back** (3). The first block came within 6 s of `Open`. Two updated pins of three were enough.
- With too few pins updated the new key waited, and signed 5 s after the next `Open` once they were.

Three cases stop the chain that did not before the fix:

- **A node without pins does not look for a peer that has the new file** ([B902](B902-no-search-for-an-updated-peer.md)). Its eight slots (`--max-peers 8`) were held by nodes that had missed the rotation, and one other node, also full, had it. Nothing was signed in the 100 s watched, in 4 of 4 runs.
  Before the fix the first block parted it from those peers, and the updated node had six blocks within 14 s (3 of 3). With free slots it went on (one run). `tessel peers add` on both nodes ended the wait (2 runs); on the signer's alone it did not (3).
- **The old key cannot replace block N − 1** ([B903](B903-replacing-the-old-keys-last-block.md)) after `Unwind` while the pins have the old file, though they would take that block (2 of 2; it could before, and can a block earlier). The roll call goes by the heaviest header, and the error names block N.
- **A second rotation that reaches the pins first** holds up the first one's block, as stated under Cost (one run). One block later it does not.

If the pins have followed the old key beyond block N − 1, the error does not count them or mention the genesis, though the guide said that it does. It is the one for lost contact, which suggests `AllowIsolated` (2 of 2). The guide now says so; the error is unchanged.
