# B1174. A bad state file, or a build on many cores, took more than `--memory`

## How it showed

Reports `tools/13`, `tools/14` and `reports/09`, by two testers (models). A wrong index took 1 GiB, against P50. `snapshot build --memory 128MiB` took up to 225 MiB, against P94.

## Cause

The index was read whole, and twice. The build ran one worker for each core, and left 16 MiB for the program itself.

## Fix

The index is read in pieces, and at most 524,288 evenly spaced marks are kept. A build has one worker for each 16 MiB of its pairs' memory, and leaves at least 48 MiB for the program.

The guide's figure for the disk was wrong for tiny pairs, since the format stores 6 bytes of lengths with each. The guide and the help now count those.

## Tests

`TestAHugeIndexTakesLittleMemoryAndStillLeadsToEveryChunk` and `TestASnapshotIsBuiltWithinItsMemoryOnManyCores`. Seen to fail without the fix. The build now took 72 to 88 MiB with `GOMAXPROCS=128`.

## Cost

A build with the default memory uses at most 28 cores.
