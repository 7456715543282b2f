# B1241. Two promises disagreed on how a starting node treats a balancer's call

## How it showed

Report `record/25`, known as `K76`. Found by a tester (a model). P74 said that every call waits up to 10 s. One through a balancer got -32001 at once, as `docs/rpc.md` promised.

## Cause

Both were documented, and no node can keep both.

## Fix

The behaviour is unchanged: the balancer can have the call answered by another node at once. P74 now says so.

## Tests

`TestAStartingNodeSendsABalancerElsewhereWithoutAWait`.

## Cost

None.
