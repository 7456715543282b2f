# B1433. One bad bit cost a replay if a later block had overwritten a sound neighbour

## How it showed

Report `t-store/05`. Found by a tester (a model) of the repair of the state, on real processes. A pruned node without a checkpoint had lost one value. A sound key beside it was last written in a pruned block, and again above the node's head. The node waited for old blocks that nobody had (P13).

## Cause

The later chunk of [B1127](B1127-pruned-node-replays-for-one-bucket.md) replaced all the keys under its prefix, sound ones too. Their former values were then looked for only in the saved diffs.

## Fix

The import keeps the sound entries that were under each chunk, in its manifest. A key with no saved write gets its value from there. The signed root still proves or refutes the result.

A first attempt kept only the entries that a chunk changed. It lost one that a first chunk agreed with and a second replaced.

## Tests

`statedb.TestSoundValuesThatALaterChunkReplacesAreTakenBackWithoutTheirDiffs` failed without the fix.

## Cost

During a repair each chunk's prefix is read first, and the manifest has an optional field of up to 256 KiB of entries. Values beyond that count as lost, as B1127 says.
