# B1231. On a fast chain the mirror never finished its first scan behind a balancer

## How it showed

Report `clients/05`. Found by a tester (a model). The mirror began its scan 40 times in 19 s, and each ended with -32004. That broke N109.

## Cause

Only the node that served a page holds its block, and a balancer chooses a node for each HTTP request.

## Fix

`client.Scanner` reads all pages over one WebSocket, and the mirror uses it.

## Tests

`TestANewMirrorTriesEveryNodeUntilOneGivesAWholeState` now fails if a scan changes its connection.

## Cost

None. The subscription that follows may reach a node that has pruned the next block, and the follower then tries again.
