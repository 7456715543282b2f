# B1422. On a very long chain, one call for an unknown hash reads most of the index

**Open.** Beyond some 45 million blocks, such a call takes more than the 2 s that a request may have, and goes on after its caller has hung up.

## How it showed

It is a case of `K33` of [the known ways to fail](../fates.md). A developer (a model) wrote the test. P59 promises both limits.

A full page of 4,096 heights took 240 µs to search, or 4 µs once its fingerprints were in memory (40 pages, on a file system in memory, one run on busy cores).
The 45 million follow from that by arithmetic: 52 days of the fastest chain, or three years of blocks every 2 s. No chain of that length was run.

## Cause

The index is by height. A search by hash keeps the fingerprints of the newest 10 million blocks, and reads every older page each time.

## Fix

None. Keeping more fingerprints would pass the bound on memory, and ending the search early would deny old blocks that the node has. It needs an index by hash on disk, which is a new part of the format.

## Tests

`blockstore.TestBugASearchForAnUnknownHashReadsEveryOlderPage` is expected to fail. `TestASearchForAnUnknownHashReadsNoPageOfTheLastTenMillionBlocks` bounds it.

## Cost

None.
