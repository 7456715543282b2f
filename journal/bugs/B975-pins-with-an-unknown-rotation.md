# B975. Pins with a key rotation that the signer's node lacked let two signers confirm rivals

The roll call has since been deleted, with this fix and its tests. Only [a group](../group-member.md) now fails over, and it does not go by what peers know.

## How it showed

Found by an attack on the fix of [B900](B900-pins-that-missed-a-rotation.md), and first listed as a case of [B866](B866-signing-beyond-a-cut.md).

A rotation was put off from block 6 to block 90, and the three pins were not told. Nothing was cut. The signer confirmed block 6 with the old key, which the pins refused, and was stopped.
A standby confirmed another block 6. Once the pins were updated, one of the two was replaced.

## Cause

A hello has only the hash of its sender's keys. The node could not tell a rotation at the next block from one that was far off, and had to count such pins, or any roll-out that reached them first would stop the chain.

## Fix

**A peer counts in a roll call only if it has the node's keys for every block that is not final, up to the last that is to be signed.**

- A `Tip` lists the keys that its sender expects after its last final block. `Refuses` in `core/tip.go` compares them with the node's own. A peer with the same hash always counts.
- The sequencer gives the last height in `tessel_freshStatus`. That covers a batch from `Extend`, the journal's blocks, and a block after `Unwind` ([B903](B903-replacing-the-old-keys-last-block.md)).

The list is unsigned, but decides only whether its sender counts. So a liar gains nothing that it could not by keeping silent, or by withholding the block.

## Tests

`core.TestAPinCountsOnlyIfItHasTheKeysOfAllThatIsToBeSigned` has twelve pairs of lists, with peers of both versions, and `core.TestOnePinThatLiesAboutItsKeysStopsNoRollCall` a liar among three.
In `sequencer`, with real nodes, are `TestASignerDoesNotCountAPinWhoseRotationItDoesNotKnow` and `TestNoBatchIsSignedThatRunsIntoAPinsRotation`. All four fail if the keys in a tip are ignored.

The case on real processes over loopback, one run each:

| Pins with the rotation at block 6 | Result |
|---|---|
| three, before the fix | a confirmed block was replaced |
| three, or two | nothing was signed until they were updated, and the error named the genesis file |
| one | the chain went on, and the standby carried on from it |
| none, but one of the three lied about its keys | 20 blocks were made with no pause |
| three that run the earlier version | a confirmed block was replaced, as before |

Planned rotations went through with the pins updated first, with no pins, and with the earlier version as the pins, the signer's node or the sequencer (one run each).
So did a rotation at once, one that was taken back, and a second one that reached the pins first, which used to wait. In the planned ones every node was restarted, and the longest gap between two blocks of the old key was 6 to 8 s.

## Cost

**A peer of an earlier version tells no keys, and is judged by its hash as in B900.** So the pins must be upgraded, and so must the signer's node. To leave such peers out would stop the chain in an ordinary roll-out.

The old key now stops at a rotation that most of the pins list, until they and its node have the same file. A batch that would run into it is refused whole.
A `Tip` is about 40 bytes longer for each key. It holds eight at most, so a peer with another file does not count beyond the seventh of its rotations that are not final.
Against a node of the earlier version, which refuses the height, the sequencer asks a second time without it.

## Review

A tester who did not write the fix tried it on real processes over loopback, with a hidden node and three pins, one run each. Nothing broke.

- **Hostile tips** from one pin, written from the protocol pages: another key, heights of 0 and 2^64 − 1, out of order, a full list, an empty entry and a missing key. No block waited over 0.2 s. Nine keys, or a key of 31 bytes, got a ban.
- **Twelve rotations, and a thirteenth at block 30 that only the pins had.** With no finality the signer stopped after block 15, as Cost says. Given finality it went on to block 29, and signed neither block 30 nor a batch that ran into it. With one file everywhere it made 41 blocks with no finality.
- **Pins behind:** two were emptied and given a later rotation. The signer went on after 11 s, and stopped at that rotation.
- **Pins ahead,** with another file and a standby's final blocks. The first signer refused, and carried on from those once it was opened again.
- `tessel_freshStatus` took no parameters, a null height and the greatest one, and refused a negative height, a greater one and a string.

One needless wait was seen. Just after the certificate that shortened the pins' lists, a block took 10 s. By reading, a pin that has answered is not asked again until that roll call has timed out. It takes a pin with another file and seven or more rotations that are not final, and was left as it is.

The existing tests changed only by the new parameter, or lost their mark and gained a check. Three of the four new ones named above were seen to fail with the tips' keys ignored; the long one was not run that way. Peers of the earlier version were not tried.
