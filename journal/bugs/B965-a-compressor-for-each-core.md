# B965. The sequencer kept a compressor for each core

## How it showed

Found by reading all that is sized by the cores, for [B932](B932-proofs-on-many-cores.md). In a test with 32 threads, packing segments of the largest size left 274 MiB in use, which is more than the whole margin beyond `--memory`.
Only a process that signs segments packs them. It was not run with a real sequencer.

## Cause

The Zstandard library makes an encoder for each core unless it is told otherwise, and uses them in turn even for one caller. Each keeps about 9 MiB once it has packed a large segment. The compressor for answers to peers had a limit already, and the decompressors have one.

## Fix

There are four, which hold 34 MiB. What they write is the same.

## Tests

`segment.TestTheCompressorsMemoryDoesNotGrowWithTheCores` measures the heap, and fails without the fix.

## Cost

At most four segments are packed at once. The sequencer packs one at a time.

## Review

A tester who did not write the fix read it, and saw its test fail without it. A real sequencer that streams in about half of its lives passed `signer-state` with `GOMAXPROCS=32` on three cores (216 small blocks). Its memory was not measured.
