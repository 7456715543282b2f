# B1803. A test asked a besieged port for the node's memory

## How it showed

Found by a developer (a model) in a run of CI on an overloaded machine. `TestASmallNodeOnFullBlocksStaysWithinItsMemoryAmongHostilePeersAndCallers` got a reply from `/metrics` that lacked its metric.

## Cause

The test scraped the RPC port, which its own hostile callers were filling. There [the manual](../../docs/rpc.md#limits) allows a 429, or a closed connection. Which it was is not known, since the test kept neither the status nor the error.

## Fix

It scrapes the `--metrics` port, as operators are told to. The siege and both bounds are unchanged. A failed scrape now says why.

## Tests

That test, which then passed three runs on the same overloaded machine. The failure was seen once, and was not reproduced.

## Cost

None.
