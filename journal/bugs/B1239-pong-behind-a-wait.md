# B1239. A WebSocket answered no ping while a call waited

## How it showed

Report `pong-behind-wait`. Found by a tester (a model). Beside a query that waited 15 s for `minHeight`, a pong came only after the reply. A client that checks its connection would hang up.

## Cause

One goroutine reads a socket and answers its calls, and the library answers pings only as it reads.

## Fix

While a call waits, a timer takes the pings that are next in the input and answers them. It also looks 16 KiB ahead without reading, and answers the last ping that is behind further calls.

Some limit must remain, since a server whose memory is bounded must stop reading somewhere. The manual gives it.

## Tests

`TestAPingIsAnsweredWhileACallWaits` and `TestAPingIsAnsweredBehindACallThatIsYetToBeRead`. Both were seen to fail without their part of the fix.

## Cost

One more timer for each waiting call. A ping behind a call is answered again when it is read, which RFC 6455 allows.
