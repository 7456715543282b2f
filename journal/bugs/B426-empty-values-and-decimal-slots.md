# B426. An empty value deleted its key, and the Ethereum gateway read the wrong slot

## How it showed

Found by a tester of the clients, by reading, and then shown by the tests below.

1. `chain.NewDiff` turned a put of an empty value, which the chain does not allow, into a delete, and the block passed its check.
2. `eth_getStorageAt` with the slot `10` answered with slot ten, where go-ethereum answers with slot sixteen.

## Cause

1. A delete is encoded as a value of no bytes.
2. The gateway took a number without `0x` for decimal, octal or binary.

## Fix

1. Such a write is encoded as a malformed one, so the diff fails its check.
2. A slot is always hex.

## Tests

`TestAnEmptyValueIsNotTakenForADelete` and `TestAStorageSlotIsReadAsGoEthereumReadsIt`.

## Cost

A caller that used an empty value to delete a key must use nil.

## Review

A tester who did not write the fix only read it, and the callers that encode writes, and found none that relied on an empty value. The fix adds tests and changes none.
