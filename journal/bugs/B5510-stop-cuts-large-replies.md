# B5510. A restart cuts a large reply to a slow client

**Open.** Behind a balancer, a restart or a kill of a node cuts a large reply that a slow client is still reading. Ask again.

Kind: lesser. Promise: P114.

## How it showed

A model, as a tester, found `rpc/02` on real processes. Clients on 2 Mbit/s fetched batches of eight full blocks through HAProxy, and a rolling restart cut one or two of four. Kills cut single blocks, behind either balancer.

## Cause

After the drain, a reply that has begun gets 2 s. No balancer can repeat a reply that it has begun to pass on, and the shipped clients do not ask again.

## What would fix it

A stop could go on for as long as a reply moves, within what the supervisor allows. For a kill, `client.Client` and the browser's verifier must repeat a read whose body is cut. Neither has been tried.

## Test

`jsonrpc.TestAStopFinishesALargeReplyThatIsStillBeingRead`.
