# B1960. A slow engine was cut short at every try, and the group had no standby

## How it showed

Report `t-fixh/01`. Found by a tester (a model) of the finality fixes, on real processes. Blocks that were not final kept two disks 60% full, and one block took their engines 12 s. Both were cut short 7 times in 60 s, and stayed before it.

## Cause

[The fix for hung engines](B1821-hung-engine-fills-the-disk.md) gave each try 8 s whenever the disk was half full.

## Fix

That commit, `6ba5c576`, is reverted.

## Tests

`TestASlowEngineIsNotCutShortWhileItsDiskKeepsItsFreeSpace` was seen to fail with it. The tester's case passes.

## Cost

B1821 is open again.
