# B3522. The RPC could serve a void signature from its cache

**Fixed.** A block is sent with the header that the stages have just given.

## How it showed

The author found it by reading, before any release. It was not seen to happen.

## Cause

The cache of blocks goes by hash, which does not cover the signature, and it outlives a rules record.

## Tests

`TestAFinalBlockThatARecordVoidsStaysAndGetsItsSignatureAgain` reads the block through the RPC before and after.
