# B1124. Submitting the finalized block succeeded before its lost payload was saved again

## How it showed

Report `leads/07`, first seen by a model that reviewed the design. A power cut just after the reply lost the block (P67).

## Cause

The notes of the tree's root always call it whole, and `Receipt.Fate` believed them.

## Fix

The root counts as settled, like any lower block: the submission waits for repairs that are being saved, and then reads the block from the store.

## Tests

`TestTheFinalizedBlockIsNotConfirmedWhileItsLostPayloadIsBeingSavedAgain`. It was seen to fail without the fix.

## Cost

None.
