# B1548. Damage to the history of the last few blocks stopped a running node

## How it showed

Found by a developer (a model) in a run of CI, with `tessel-lab swarm --stream --seed 56` (simulated), once other fixes had redrawn that run. A `.history` file was cut short. The node stopped, and said that the search for the state's sound parts had failed (P13).
After the first fix, seed 98 of `TestHarmedStatesAreMended` still ended so.

## Cause

The node checks the way back to a final block before it salvages there.

1. That check used the block's version in memory, and read no history. The salvage goes back from the head, and met the damage.
2. Damage may also come between the check and the salvage, and one failure counted as the last word. In seed 98 the salvage failed at block 6. Finality then reached the head, 8, which needs no history, so the node found nothing to explain the failure, and stopped.
   Had finality stayed, it would have emptied the state at once, without [the wait for a final head](B1420-any-peer-cost-the-only-state.md).

## Fix

1. The check goes back from the head too.
2. A salvage that fails is planned again, as for new damage. It is given up only if it fails twice in a row at one height.

## Tests

`TestTheWayBackIsCheckedOnDiskThoughItsBlocksAreStillInMemory` and `TestASalvageThatMeetsNewDamageIsPlannedAgain` were seen to fail without their fixes. Seed 98 passed with the second alone.

## Cost

A salvage that cannot succeed is tried twice.
