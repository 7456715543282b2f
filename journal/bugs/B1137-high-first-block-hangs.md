# B1137. A chain that had moved at a very great height hung every node

## How it showed

Reports `tools/05` and `record/03`. Found by two testers (models), on real processes, at height 2^52 (P48, P94).

## Cause

`History.Promised` stepped through the node's slice from height 0, for each status that it sent.

## Fix

It begins at the stretch that holds the node's start.

## Tests

`TestAChainCanMoveAtTheGreatestHeight`.

## Cost

None.
