# B1904. While geth hung, WebSockets hung too

## How it showed

Report `t-clients/02` of the fourth search. Found by a tester (a model) of the Ethereum connectors. With geth paused, a handshake got no answer in 45 s. Of 15 payments on one WebSocket the last 5 got `-32005`, and the last of 6 reads was refused after 26 s.

## Cause

The proxy dialled geth with no time limit. A WebSocket's reads and transactions take turns, and each waited for geth anew. B1781 had missed these.

## Fix

The dial has 5 s. A transaction that has queued behind one for which geth's pool did not answer is [sent there without a wait](B1971-queued-cancellation-skips-a-hung-client.md). Once a read has waited in vain, others are refused at once for 0.5 s.

## Tests

The three in `engineapi/stall_test.go`, each seen to fail without the fix. In the report's script the handshake and all reads were now refused in 5.0 s, and all payments were accepted in 3.2 s.

## Cost

Reads can be refused for 0.5 s after geth has resumed. Transactions of a type that go-ethereum does not know still wait 3 s each, since only the pool keeps them.
