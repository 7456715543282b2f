# B5417. After a restart amid a skip, a sample asked for saved parts again

**Fixed.** A node that has a download to resume measures its peers by adding to that.

## How it showed

A model, as a reviewer, found it by reading, as what [B4092](B4092-restart-idles-and-fetches-again.md) had left (K24). It repeated in the test below.

## Cause

If some peer claimed the missing block, the node waited out its 30 s, and then asked for the whole state to see whether any came. Those chunks were thrown away.

## Fix

If the skip would resume the download that is on disk, the node asks only for what that lacks, and keeps it. The sample of a node whose blocks do come, but slowly, still begins at the state's start, and lasts 10 s.

## Test

`stages.TestAfterARestartNoSavedPartIsAskedForThoughAPeerClaimsTheBlock` failed without it.

## Cost

None.
