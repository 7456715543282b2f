# B1050. One hung call to a streaming leader's key stopped the chain

## How it showed

Report `signers/02`. Found by a tester (a model) on real processes. A key server left a request for a segment unanswered. No block came, and the status named no problem (P91).

## Cause

`Seal` and `Abandon` waited for the stream without a limit.

## Fix

A stream, and the publisher of an inherited block, wait 1 s for a segment's signature. The block then goes whole.

## Tests

`TestABlockIsSealedThoughASegmentsSignatureHangs` was seen to fail without the fix.

## Cost

A key that takes over 1 s for a signature streams nothing.
