# B5307. A routine change of the finality key threw away a saved download and headers

**Fixed.** A joining or returning node fetched all of its state again.

## How it showed

A model, as a tester, found it on real processes (`keys/02`). A node that had 70% of a state of 45 MB fetched all of it again. An archive's saved headers fell from 60,110 to 15,662.

## Cause

A start under a new finality key took all that the old key had certified, and that was not applied, for wrong.

## Fix

Those runs are [in doubt](../doubting-a-former-key.md) until the new certificate's headers reach them. Only a contradiction has them forgotten.

## Tests

`stages.TestANewFinalityKeyCostsNoSavedDownload`, `TestANewFinalityKeyCostsNoSavedHeader` and `TestAPowerCutAnywhereInAChangeOfTheFinalityKeyKeepsOnlyATrueDownload`, which failed before. `TestNothingIsBuiltOnAFormerKeysRivalWhileItIsInDoubt` holds what the old rule was for. In the script the node fetched 32 MB before its stop and 13 MB after it.

## Cost

The node fetches no payload until the headers between the two certificates have come. The progress has one more field, `Doubted`.
