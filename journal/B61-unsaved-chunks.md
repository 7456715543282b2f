# B61. On a slow disk 6 s of chunks were unsaved

## How it showed

With fsyncs of 700 ms, a power cut would have cost a node that fetched the state 6.2 s of its download. The promise is 2 s.

## Cause

A chunk counted as saved once the state had imported it, though the state made it durable later, in the background. And a pause stopped only new requests, while a peer that had once been faster had been asked for over ten seconds of chunks.

## Fix

The snapshot has its chunks saved 200 ms after the first has come (`snapshot/save.go`). If one is still unsaved after 500 ms, downloads pause, and the open requests for chunks are cancelled.
For blocks, the second after which downloads pause now includes the wait for an earlier commit.

Open requests for blocks are not cancelled in a pause, so a peer whose rate has just fallen can still deliver more than a second of them. No test has shown that.

## Tests

`TestBugAtMostTwoSecondsOfChunksAreUnsaved`, which showed it, now measures 0.8 to 1.2 s (four runs, on a disk in memory). It takes half a minute, so it is marked long. It also passes the genesis to the state, which that now needs.
`TestTheTimeThatABlockWaitedForAnEarlierCommitCountsAsUnsaved`.

## Cost

On a disk that slow a snapshot takes several times as long. On any disk the state is saved up to five times a second during one, where it was twice. Neither was measured. `storage.State` has `SaveImport`.
