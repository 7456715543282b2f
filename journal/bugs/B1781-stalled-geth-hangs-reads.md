# B1781. While geth stalled, reads and `/readyz` hung for 30 s and were not refused

## How it showed

A tester (a model) of the Ethereum connectors found it by reading. A developer (a model) showed it on real processes, by pausing geth just as it was sent a choice of head. `/readyz` and reads got no answer for 30 s. The guide promises a refusal once the client has been behind for 5 s, on which a balancer tries another provider.

## Cause

Each read checks the client under the lock that a choice of head holds, and that call may take 30 s.

## Fix

A read has 5 s for the lock and its check together, and is then refused. It is refused at once if the lock has been held for that long already. In the same run the first refusal now came after 5.0 s, and the next two within 30 ms.

## Tests

`TestWalletsAreRefusedWhileGethStallsInAChoiceOfHead` in `examples/ethereum`, which was seen to fail without the fix.

## Cost

Reads that would have waited out a choice of over 5 s, as in a very deep reorg, are refused.
