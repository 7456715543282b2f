# B1086. Behind the shipped nginx file, reads of blocks failed or went back to block 0 while a node was replaced

## How it showed

Report `clients/02`. Found by a tester (a model) of the clients. A third of the calls of `tessel_getBlock` went wrong with HTTP 200, though two nodes were live. That broke the promise that a fleet loses no call.

## Cause

Only -32001 became HTTP 503. Headers, blocks and certificates are served in any state, and stock nginx does not poll `/readyz`.

## Fix

A node that is not live still gives those answers, but with status 503 if the call has `X-Forwarded-For`. A trusted address alone is not enough, since `tessel-engine` fetches blocks from one while its node syncs.

`record/25` needs no change: a starting node refuses a balancer at once, so that it can try another.

## Tests

`TestANodeThatIsNotLiveServesItsBlocksButSendsABalancerElsewhere` in `internal/ops/rpc`, which was seen to fail without the fix. `TestNoCallIsLostThroughABalancerWhileNodesAreRestartedAndReplaced` now reads blocks too.

## Cost

Behind a proxy with no live node, these three methods come with 503, which most clients report as an error.
