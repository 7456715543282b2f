# B890. The JavaScript client dropped a node that announced a header before it had the ancestors

## How it showed

Found by a tester of the clients, on real processes. A block reached the node 4 s before its parent, and `follow.js` exited with "GetHeaders was refused".

## Cause

The client took a refusal that outlasted its 2 s of retries for a fault of the peer.

## Fix

It keeps the peer, and asks again for the ancestors of the last header that met a refusal, as a node announces each header only once.

## Tests

The last test in `clients/js/test/vectors.test.js` fails without the fix. The tester's case passes.

## Cost

None.

## Review

A tester who did not write the fix read it, and saw its test fail without it and pass with it. No real node was run. By reading, a peer that refuses for ever is now asked for ever, which holds up only its own news.
