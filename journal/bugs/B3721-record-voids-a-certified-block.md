# B3721. A forced record could void a final block, if the leader's node was behind

**Fixed.** Finality that any member's node knows of counts.

## How it showed

A tester (a model) found it by reading, and showed it on a fake clock. A block was final but not settled, as after a restore or a certificate that was signed by hand.
The leader's node had not applied the certificate, or only another member's node had it. A forced record then gave that block up, against the runbook.

## Cause

Only the finalized height of the leader's node was consulted, though `Unwind` also goes by its certified block.

## Fix

`knownFinal` adds the certified block, unless the record changes the finality key, and what the other members' nodes have finalized. Each counts only if the journal has that block.

## Tests

`TestAForcedRecordVoidsNoBlockThatIsCertifiedOrFinalAtAnotherMembersNode` was seen to fail without the fix.
