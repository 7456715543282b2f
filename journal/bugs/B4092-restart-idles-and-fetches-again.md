# B4092. A node that was restarted amid a skip idled for 30 s, and fetched saved parts again

**Fixed.** The early download goes on with the parts that are on disk.

## How it showed

Found by a tester (a model), with power cuts of a real node. After each, the node went back to its old state, and waited out the 30 s with an idle link. It then took a sample from the state's start, and threw that away.
Of 71 MB between two cuts, 23 were new state.

## Cause

The early download was begun only where there was no other, and every sample asked for the whole state.

## Fix

It adds to a download that the skip would resume, and asks only for what that lacks. If some peer claims the block, the node still idles. Its sample then repeated saved parts, until [B5417](B5417-sample-repeats-saved-parts.md).

## Test

`TestAnEarlyDownloadGoesOnAfterARestartAndFetchesNothingAgain`.
