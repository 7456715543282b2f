# B1762. A kill of geth soon after a reorg left `tessel-engine` stuck for good

## How it showed

Report `t-engine/02` of the third search. Found by a tester (a model) of the Ethereum connectors, with a real geth. It showed in 3 of 9 such kills, and broke N119.

## Cause

geth deletes the numbers of the old branch in one write, and saves its new head in another. If it loses the second, it has its old head, but knows none of the removed blocks by number. The follower took that for a failure, at every try.

## Fix

The follower checks that geth knows its head by number. If not, it walks down by parents, and chooses the lowest block that has no number. geth's chain is then whole, and the usual rules apply.

The report's sketch only went on down to the fork. By geth's source, that leaves holes if the node has gone back to the old branch, and otherwise leaves the old head served by number.

## Tests

`TestGethFollowsAgainAfterACrashAmidAReorg` in `examples/ethereum`, on both branches. It was seen to fail without the fix.

## Cost

One more call to geth in each check. Reads that arrive together share a check.
