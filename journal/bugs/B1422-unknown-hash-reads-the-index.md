# B1422. On a very long chain, one call for an unknown hash read most of the index

## How it showed

It is a case of `K33` of [the known ways to fail](../fates.md). A developer (a model) wrote the test. Beyond some 45 million blocks, such a call took more than the 2 s that a request may have, and went on after its caller had hung up. P59 promises both limits.

A full page of 4,096 heights took 240 µs to search, or 4 µs once its fingerprints were in memory (40 pages, on a file system in memory, one run on busy cores).
The 45 million follow from that by arithmetic: 52 days of the fastest chain, or three years of blocks every 2 s. No chain of that length was run.

## Cause

The index is by height. A search by hash keeps the fingerprints of the newest 10 million blocks, and reads every older page each time. It did so in one step, while the RPC looks at a caller's budget only between steps.

## Fix

The search gives way after each page, as the one for `after` already did. It ends when the caller hangs up, and with `-32005` once the time is used. It never calls a hash unknown without having looked everywhere.

Keeping more fingerprints would pass the bound on memory. An index by hash on disk would make the search quick, but no promise needs that.

## Tests

`rpc.TestASearchForAHashEndsWithItsCallersBudget` and `TestASearchForAHashEndsWhenItsCallerHangsUp` failed without the fix. They use a real node whose index is made to seem long.
`blockstore.TestASearchThatItsCallerEndsDoesNotCallTheHashUnknown` and `TestASearchForAnUnknownHashReadsNoPageOfTheLastTenMillionBlocks` hold the real index.

## Cost

On such a chain the oldest blocks must be asked for by height, or on the `--submit` port, which allows a minute. An unknown hash gets `-32005` there, in place of a late `-32002`.
