# B1092. A clean stop closed calls in flight with no reply

## How it showed

Report `clients/03`. Found by a tester (a model) of the clients. A transaction that the sequencer took, and a query with `minHeight`, both lost their connections at the end of `--drain`.

## Cause

The server aborted every connection one second after it stopped listening.

## Fix

A request that has sent a transaction now has 10 s for its verdict, and no further transaction is begun. Any other call still has a second, and then gets -32001 and HTTP 503, or a WebSocket's 1001.

## Tests

`TestANodeThatStopsGivesATransactionItsVerdictAndTellsAWaitingQueryWhy` in `internal/ops/rpc`, which was seen to fail without the fix.

## Cost

A stop can take up to 9 s longer.
