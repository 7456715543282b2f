# B1571. A batch that a stop cut short got one error, with a null id

## How it showed

A tester (a model) that checked a record of calls saw it once. A batch had waited for 3.5 s when its node stopped, and got a single error with HTTP 503, though there was no balancer.
P30 says that each call gets its own reply. The manual gives 503 for `-32001` only through a balancer.

## Cause

A second after a stop, the server dismisses the connections that are still at work. It sent them the refusal that is meant for a request which has not been read. A single call lost its id too, and so did the `-32006` for a transaction that may have been forwarded.

## Fix

A connection keeps its request until the reply begins, and those refusals answer each call of it. Only a balancer gets 503.

## Tests

`jsonrpc.TestEachCallThatAStopCutsShortGetsItsOwnReply`, whose three cases were seen to fail without the fix.

## Cost

Each HTTP request takes its connection's lock twice more.
