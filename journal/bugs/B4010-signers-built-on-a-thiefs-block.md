# B4010. Running signers built on a thief's block, which the watcher would then have certified

**Fixed.** They stop beside it, as beside any other foreign header.

## How it showed

A tester (a model) signed a child of the group's last block with the stolen key, on real processes. The leader stopped, and the next one carried on from that block, and from each later one of the thief's.
The signers settle any block of their chain, so the watcher would have made the theft final, and no rules record voids a final block. P91 promises that they stop.

## Cause

A leader adopted any chain that went on from its tip. That rule is for a new group and for one that may have lost blocks, but it did not ask whether the group was either.

## Fix

A current journal that ends with its own block yields to none. [After a majority has restarted](../../docs/keys.md#revoke-a-stolen-key) the signers still cannot tell a thief's blocks from lost ones. [B4160](B4160-silence-taken-for-a-restart.md) and [B4161](B4161-lone-signer-reopened-onto-a-thief.md) were two more ways to the same fault.

## Tests

`TestARunningSignerNeitherBuildsOnNorSettlesAThiefsChildOfItsLastBlock` was seen to fail without the fix.
An older test required the adoption. It is now `TestAGroupCarriesOnFromAnotherSignersBlockOnlyAfterARestart`.
