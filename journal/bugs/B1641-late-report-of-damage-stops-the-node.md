# B1641. A node stopped if a read for a peer reported damage after the state had been replaced

## How it showed

A developer (a model) ran the tests whose names begin with `TestHarmedStates` on fresh seeds (simulated). In three of about a thousand runs the node stopped, and said that its state could not be used, though that was sound by then (P13, P48).

## Cause

A read of a chunk for a peer runs beside the jobs of the state. It met the damage, and its result came only after the state had been emptied or repaired. The stages found no damage to go with that error, and so stopped the node.

## Fix

Such a result now only wakes the stages, which ask the present state about damage. The reads of the RPC were already treated so.

## Tests

`TestDamageThatAReadForAPeerReportsLateDoesNotStopARepairedNode` failed without the fix.

## Cost

None.
