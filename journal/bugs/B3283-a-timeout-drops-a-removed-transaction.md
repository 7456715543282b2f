# B3283. A client that timed out had a removed transaction dropped

**Fixed.** A timeout fails the block, and drops nothing.

## How it showed

A tester (a model) read it, and showed it by giving one trial build geth's reply to a call that has taken 30 s, as on a stalled disk. That was before any release.

## Cause

`Build` took every JSON-RPC error for a refusal of the list. All shorter lists then passed, so it dropped the last transaction, with its sender's later ones.

## Fix

geth's `-32002` is no verdict, in a build or when a pool is filled.

## Tests

`TestAClientThatTimesOutHasNoRemovedTransactionDropped` failed without the fix.

## Cost

None. Another client may have another code for it; only geth has been tested.
