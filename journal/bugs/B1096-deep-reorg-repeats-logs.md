# B1096. After a deep reorg, filters and subscriptions got the logs of the fork's block twice

## How it showed

Report `t-engine/01`. Found by a tester (a model) of the Ethereum connectors. No removal came in between, and the block could be final, so a deposit would be credited twice. That broke promise 4.

## Cause

Below its 128 states at hand, geth must first be moved back to the fork. It announces the logs of whatever block it is moved to. The fix of B1082 made the same move at any depth.

## Fix

Such a move ends an *epoch*. A WebSocket that has subscribed to logs is closed first. A filter's id carries its epoch's mark, so an older one is not found. Wallets meet both whenever geth restarts.

Dropping only the repeated logs would need to know, for each filter, whether it has had them. Going back one block further would take back a final one.

## Tests

`TestNoFilterOrSubscriptionGetsALogAgainWhenGethGoesBackToItsBlock` in `examples/ethereum`, which was seen to fail without the fix.

## Cost

Filters of logs also end when `tessel-engine` restarts, since it cannot know what it did before.
