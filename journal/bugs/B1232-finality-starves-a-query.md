# B1232. While finality moved quickly, proved reads of over 64 keys at `finalized` were refused

## How it showed

Report `clients/06`. Found by a tester (a model). With a block every 100 ms, each query of 100 keys used up its 2 s and got -32005. That broke P26.

## Cause

Each step of a query found its block again by height. Once finality had passed it, the query began anew.

## Fix

`View.Keep` holds the first step's state until the query ends. Each step still fails if the node is no longer live, or a reorg has removed the block.

## Tests

`TestAQueryKeepsItsBlockThoughFinalityPassesIt`, and `TestFinalityThatMovesDoesNotMakeAQueryBeginAgain`, which was seen to fail without the fix.

## Cost

A state outlasts finality by the time of one query.
