# B250. A crowded server could not export two large values whose paths share 64 bits

## How it showed

Found by a reviewer of the fix of B140.

The review of [B140](B140-room-for-answers.md) found it by reading, and then found two such keys in a few minutes on three cores. Any user of the chain could write them.
A server whose pool was full would refuse that part of the state each time, so a node with no other supplier could never finish its snapshot.

## Cause

A chunk is cut by lengthening its prefix, which has at most 64 bits. That was safe while a chunk could have a megabyte, since sixteen such keys cannot be found.
The fix for B140 cuts chunks to fit a reserve, which may hold only one value of the largest size, and holds three by default.

## Fix

A chunk of the longest prefix is not cut, just as one of a single entry is not.

## Tests

`state.TestBugKeysWhosePathsShareEveryPrefixAreExportedHoweverSmallAChunkIsWanted` has the two keys. It failed with "cannot be cut into chunks", and now imports the whole state. No whole node was attacked so.

## Cost

Such a chunk can pass its peer's reserve, and so the budget. Two values of 64 KiB take about 2^32 hashes to place, four take 2^48, and eight 2^56. No format has changed.

## Review

Someone who did not write the fix read it, with a subtree at the longest prefix that passes the wanted size, or the largest, and found nothing.
