# B1549. A halted node said that a block descends from its rival

## How it showed

Report `t-verify/04`. Found by a tester (a model) of the clients, on real processes. `tessel_checkCertifiable` was true for the two blocks whose certificates had halted the node.

## Cause

Two certificates that the node held were taken to agree, but it also holds the one that conflicts.

## Fix

A halted node takes that short cut only for a single block.

## Tests

`TestAHaltedNodeDoesNotSayThatABlockDescendsFromItsRival`, which was seen to fail without the fix.

## Cost

None.
