# B1106. `eth_sendRawTransaction` with an object as its second parameter got `-32602`

## How it showed
A tester (a model) of the newest fixes listed this as a lead, and a Go test confirmed it. `3a3940b7` ignored that parameter, and the bug was never released.

## Cause
It was decoded as the time to wait, which only `eth_sendRawTransactionSync` has.

## Fix
Only that method decodes it.

## Tests
The case "a transaction with options" of `TestEachCallGoesToTheNodeOrToTheClientOrNowhere`, which was seen to fail without the fix.

## Cost
None.
