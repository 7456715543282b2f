# B1046. One wrong signature from the key stopped a group, and no member could start again

## How it showed

Report `signers/12`. Found by a tester (a model) on real processes. A key server returned wrong signatures for half a second (P91).

## Cause

Nothing checked a signature before the journal took it, and `Open` then took it for damage.

## Fix

Each header is verified when it is signed, which blames the key, and again before it is proposed.

A journal that is spoiled already opens if the wrong signature is among its last 64 entries. A lone signer's needs `AllowRivals` for that. Giving the block up always needs `AllowRivals`, since a later genesis file may list its key.
A damaged signature looks the same on one disk. So a block that the node has taken is never given up, and a member stops for damage once the group has gone 64 entries past it.

## Tests

`TestAWrongSignatureEntersNoJournal`, `TestAGroupGivesUpACommittedWrongSignatureOnlyIfThatIsAllowed`, `TestALoneSignerGivesUpAWrongSignatureInItsJournalOnlyIfThatIsAllowed` were seen to fail without the fix. `TestADamagedSignatureIsFoundOnceTheGroupGoesOnFromIt` holds that damage is still found.

## Cost

One signature check for each block. A member with a damaged signature in its last entries starts, says that it cannot build, and stops later.
