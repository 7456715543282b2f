# B1239. A WebSocket answered no ping while a call waited

**Partly open.** A ping that is sent behind a second call still waits for the first.

## How it showed

Report `pong-behind-wait`. Found by a tester (a model). Beside a query that waited 15 s for `minHeight`, a pong came only after the reply. A client that checks its connection would hang up.

## Cause

One goroutine reads a socket and answers its calls, and the library answers pings only as it reads.

## Fix

While a call waits, a timer takes the pings that are next in the input and answers them. To reach one behind a further call, the node would have to read ahead, within its budget of memory.

## Tests

`TestAPingIsAnsweredWhileACallWaits`. It was seen to fail without the fix. `TestAPingIsAnsweredBehindACallThatIsYetToBeRead` is expected to fail.

## Cost

One more timer for each waiting call.
