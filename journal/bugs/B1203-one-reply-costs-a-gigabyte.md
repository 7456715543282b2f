# B1203. One reply cost a verifier nearly a gigabyte

## How it showed

Report `finality/08`. Found by a tester (a model) of finality and the verifiers. The proof was a compressed batch of four million empty entries.

## Cause

`proof.Verify` decoded a proof of any length and kind. Likewise 32 MiB of JSON could hold ten million items of a list, each of which takes ten times its text.

## Fix

A proof has at most 160 KiB, and is of one presence or absence. A reply with more commas than a block has bytes is not decoded.

## Tests

`TestAProofOfEmptyEntriesTakesLittleMemory` and `TestAReplyWithMillionsOfItemsIsNotDecoded`. `TestAnAbsenceBetweenTheLargestEntriesVerifies` holds the other side.

## Cost

`proof.Verify` no longer takes ICS-23 batches, which no node sends.
