# B1204. Verifiers called honest nodes liars, or threw an error that is not documented

## How it showed

Reports `clients/04`, `record/12`, `finality/06`, `clients/10` and `record/08`. Found by testers (models) of the clients, of finality and of the record of calls. Behind a balancer a few reads in a thousand failed as lies. So did every read of a moved chain's first state in `tessel-verify`. A silent node gave it a `DOMException`.

## Cause

One read is several calls, and each may reach another node. A certificate below the block was taken for a lie at once. The JavaScript verifier wanted a signature on the first block, and threw the reason of its own timeout.

## Fix

The call that met a node which is behind is repeated by itself, for about a second. Repeating the whole read would not do: three calls through three nodes in turn meet the same nodes each time. Ten lower certificates in a row are still a lie.
The first block is taken by its height or hash, or as the caller's checkpoint. As the latest or finalized block it gives `-32002`. The default timeout is a `NodeError`.

## Tests

`TestAVerifierAsksAgainIfOneCallOfAReadReachesANodeThatIsBehind`, `TestBlockZeroProvesNothingUnlessItWasAskedFor`, and three cases in `clients/verify`.

## Cost

A node that has no certificate for its finalized block is refused after a second, and not at once.
