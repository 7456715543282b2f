# B1600. A refused transaction was reported as accepted, if the error had no code

## How it showed

A tester (a model) had a sequencer's own server answer `{"result":null,"error":{"message":"the pool is full"}}`. The node answered `true`, which promises that the sequencer has accepted the bytes. `inbox.Handler` never answers in that way.

## Cause

`verdictOf` noticed an error only by a code other than 0, and took any result but `false` for success.

## Fix

A reply whose `error` is not null is never a success. Without a code it is no verdict either, so the caller gets `-32006`.

## Tests

`forward.TestOnlyWhatWasCertainlyNotTakenGoesToTheNextURL` has five more cases. Those with no code and with code 0 were seen to fail without the fix.

## Cost

A server that sends an empty error object beside each success now gets its callers `-32006`.
