# B1602. A clean stop cut off a batch whose reply had begun

## How it showed

A tester (a model) sent a batch with three large answers and then a query that waited for `minHeight`, and stopped the node. The body broke off, so no call had a usable reply, and the balancer could not repeat it. P30 says that each call gets its own reply. B1571 had fixed this only for a reply that had not begun.

## Cause

Once an HTTP reply has begun, no refusal can take its place, so the stop only closed the connection. The methods and the sending shared one context, so neither could be ended alone.

## Fix

Over HTTP, methods get a context of their own. If the reply has begun, the stop cancels only that, and the calls that are left get `-32001`. A transaction in flight keeps its verdict, or gets `-32006`. The connection is closed a second later at most, so a caller that does not take its reply by then is still cut off, and cannot hold up the stop.

## Tests

`jsonrpc.TestAStopFinishesABatchWhoseReplyHasBegun`, whose two cases were seen to fail without the fix.

## Cost

Each connection has one more context. A caller that reads slowly can make a stop take one second longer.
