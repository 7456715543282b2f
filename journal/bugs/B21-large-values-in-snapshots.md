# B21. A value of 64 KiB made a snapshot endless

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node with one slow honest peer never finished a state of large values. With one lying peer and one large value, it imported 3.9 GB for a state of 4 MB.

## Cause

Where the tree ends above the prefix that was asked for, the chunk is the one entry of that subtree. The node took it for that prefix alone, so each neighbouring prefix brought the same entry again.
It also took the entry as a sample of the state's density, and so asked for ever finer prefixes. And a chunk of 64 KiB never counted as a sliver, however many parts it left to ask for.

## Fix

- A chunk of one entry counts for the whole subtree that it proves, and a chunk is imported if any of it is missing.
- A chunk is a sliver unless it has 16 KiB for each part that it adds. Slivers do not change the estimate of the state's size.
- The estimate leaves out a chunk's largest entry, and a request aims at eight entries or more.
- A peer gets no strike for a chunk that another answer has covered meanwhile.

## Tests

The first cases, `node.TestASlowHonestPeerCanSupplyAStateOfLargeValues` and `TestOneLargeValueDoesNotLetAPeerMakeASnapshotEndless`, now import each byte once, in 9 s and under 1 s.
`fetch.TestLargeValuesAreFetchedAboutOnce` (simulated) and `snapshot.TestAChunkThatAlsoCoversWhatIsImportedIsTaken` fail without the fix.

## Cost

In a state of large values a slow peer is asked for up to 512 KiB at once. The protocol is unchanged.

## Review

Someone who did not write the fix tried to break it. The widening was read against a liar's chunks: it comes before the proof is checked, and a chunk is taken only if it brings something that is missing.
Nothing was found. Both first cases passed again, and taking out the widening or the overlap each fails a test.
The helper `chunkOf` only moves code, and the entry of the defence against slivers follows a rename and is still seen to fail.
