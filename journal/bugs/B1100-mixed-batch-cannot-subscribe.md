# B1100. A batch with a pending nonce or a filter could not subscribe, and was slow

## How it showed
Report `t-wallets/03`. Found by a tester (a model) of the newest fixes. On a WebSocket such a batch got "notifications not supported" and "subscription not found". With 999 reads it took 7 to 12 s. This came with the fixes of B1087 and B1096, and was never released.

## Cause
If the proxy answered any call of a batch itself, it sent each of the others to the client by HTTP, one at a time, each after a check of the node and the client.

## Fix
Calls that subscribe or unsubscribe go on the wallet's own WebSocket to the client, under ids that the proxy recognises. Notifications wait until the batch's reply is written. The other reads go as one batch, whose reply is copied an object at a time.

A first try copied that reply whole and left the limit of 25 MB to the client. The test of that limit caught it.

## Tests
`TestABatchWithAPendingNonceCanSubscribeAndUnsubscribe` and `TestTheReadsOfABatchWithAPendingNonceGoToTheClientTogether`. Both were seen to fail without the fix.

## Cost
A WebSocket has one more buffer of 1 KiB. Each pending nonce and each new filter of a batch still takes a check and a call of its own.
