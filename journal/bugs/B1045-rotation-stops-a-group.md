# B1045. A key rotation stopped a group for good

## How it showed

Report `signers/01`. Found by a tester (a model) on real processes. The journal's last blocks were of the retired key, and no member built again (P91, P6).

## Cause

The journal's index left such blocks out, but its `State` still named one as the tip.

## Fix

The journal owns the block to build on, `State.Base`, and names the first header after it that the genesis disowns. A new leader commits a move to the base, and an engine can be rewound from a disowned block.
It does so only if a majority disowns the same block, and its node has not taken it. Without that rule, one member with a wrong genesis file would replace confirmed blocks.

## Tests

`TestANewKeyCarriesOnBelowTheBlocksOfTheRetiredOne` was seen to fail without the fix. It runs on a lone signer and on a group. `TestOneMembersGenesisReplacesNoConfirmedBlock` holds the guard.

The report's script now stops early: it gives standbys only the new key, and awaits a status with no problem, while the status rightly says that they cannot build. Without that wait, its chain passes the rotation.

## Cost

The members take about a second to hear each other.
