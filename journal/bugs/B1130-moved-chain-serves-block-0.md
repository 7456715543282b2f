# B1130. Nodes of a moved chain served an unsigned block 0

## How it showed

Report `record/09`. Found by a tester (a model), on real processes. A node without a state gave it as `latest` and `finalized`, and every node gave it by hash (P1, P29).

## Cause

The view looked at its recent headers, which then hold the placeholder of height 0, before it asked where the chain begins.

## Fix

It asks that first. The placeholder's height and hash get `-32004`, and `latest` and `finalized` get `-32002` until there is a state.

## Tests

`TestAMovedChainHasNoBlock0`. It was seen to fail without the fix.

## Cost

None.
