# B1085. The shipped balancer files delivered a transaction twice when a node died on it

## How it showed

Report `record/23`, by a tester (a model) who checked a record of calls, and the known issue `K6`. That broke P92.

## Cause

Every call is a POST to one path, so both files repeated any call whose node had hung up.

## Fix

Both files now look for the method's name in the body. Such a request is repeated only after a failed connection or a 503, and otherwise gets -32006.
HAProxy gives it a backend of its own. nginx cannot route by a body that it has yet to read, so it decides after a failure, from the body and the bytes that the try had sent.

A header that tells the next node of the repeat would parse the JSON exactly. But older nodes would ignore it, and HAProxy cannot change a request between tries.

## Tests

`TestABalancerRepeatsAReadButNoTransactionThatANodeMayHaveSent` in `e2e` runs both files. It was seen to fail without the fix.

## Cost

A transaction in flight at a node that is killed now gets -32006, and so do the reads of its batch. On a connection that its client has used before, HAProxy 2.6 hangs up instead, which also means unknown.
nginx keeps each request in memory, up to 1,280 KiB. HAProxy opens a connection for each transaction.
