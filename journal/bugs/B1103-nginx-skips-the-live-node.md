# B1103. nginx said that no node answers, without having tried the live one

## How it showed
Report `t-wallets/06`. Found by a tester (a model) of the newest fixes. Just after all three nodes had been down and one had come back, 2 to 3% of calls got `-32001`. This came with the fix of B1085, and was never released.

## Cause
Each retry through `@failed` is a new request to the upstream, which forgets the nodes that were tried. Calls share one round robin, so all six tries could go to dead nodes.

## Fix
The last three tries each begin at another node, through an upstream of their own. The first three still use the common one, which avoids a node that has just failed.

## Tests
`TestNginxFindsTheOneLiveNodeThoughItHasSetAllAside`, which was seen to fail without the fix.

## Cost
`deploy/nginx.conf` names each node five times, where it did twice.
