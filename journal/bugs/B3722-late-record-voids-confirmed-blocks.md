# B3722. A late record could void confirmed blocks without force

**Fixed.** Neither a restored group nor a leader with an old genesis file takes one.

## How it showed

A tester (a model) found two cases by reading, and showed them on a fake clock. In each the signers committed a rotation at a height that the chain had passed, and then forced it on their nodes (P90).

- A restored group was waiting for its nodes to hear their peers.
- The member that was elected had a genesis file without an earlier rotation, so it disowned the blocks since then.

## Cause

The leader took the highest block that it knew of for the highest that was confirmed. Of the blocks that it disowned, it checked only the first against the record.

## Fix

A group in doubt changes no key without force, until it builds again. A leader checks every block that it disowns (`firstVoid`).

## Tests

`TestARestoredGroupTakesNoRotationUntilItKnowsHowFarTheChainHasCome` and `TestALeaderWhoseFileLacksARotationTakesNoLateRecord` were seen to fail without the fix.
