# B61. On a slow disk 6 s of chunks were unsaved

**Partly open.** If a peer slows down severalfold in the middle of a catch-up, and the disk is slow as well, a power cut can cost a little more than 2 s of its blocks, which are then fetched again. Nothing that was reported as saved is lost.
A disk whose fsync takes well under half a second avoids it. Withdrawing requests was tried, and leaves the answers that have already come, each sized for the old rate.

## How it showed

With fsyncs of 700 ms, a power cut would have cost a node that fetched the state 6.2 s of its download. The promise is 2 s.

## Cause

A chunk counted as saved once the state had imported it, though the state made it durable later, in the background. And a pause stopped only new requests, while a peer that had once been faster had been asked for over ten seconds of chunks.

## Fix

The snapshot has its chunks saved 200 ms after the first has come (`snapshot/save.go`). If one is still unsaved after 500 ms, downloads pause, and the open requests for chunks are cancelled.
For blocks, the second after which downloads pause now includes the wait for an earlier commit.

A pause also withdraws requests for blocks that are older than a peer should need. An answer with blocks can be withdrawn halfway, so that is done only once another has come: otherwise short pauses would keep a slow peer from ever finishing one.

## Tests

`TestBugAtMostTwoSecondsOfChunksAreUnsaved`, which showed it, now measures 0.8 to 1.2 s (four runs, on a disk in memory). It takes half a minute, so it is marked long. It also passes the genesis to the state, which that now needs.
`TestTheTimeThatABlockWaitedForAnEarlierCommitCountsAsUnsaved`.

## Cost

On a disk that slow a snapshot takes several times as long. On any disk the state is saved up to five times a second during one, where it was twice. Neither was measured. `storage.State` has `SaveImport`.

## Review

Someone who did not write the fix tried it on blocks, in the simulator, with a peer that fell from 100 Mbit/s. At 8 Mbit/s and fsyncs of 4 s, 9.6 s of downloads were unsaved, and now 3.4 s (`TestAPauseWithdrawsTheBlocksThatASlowedPeerHasYetToSend`).
At 20 Mbit/s and 700 ms it was 3.8 s, and is 2.4 s (`TestBugAtMostTwoSecondsOfBlocksAreUnsavedThoughAPeerHasJustSlowedDown`, which is marked to fail). `TestPausesDoNotKeepASlowPeerFromEverFinishingAnAnswer` fails if every old request is withdrawn.
What a withdrawn answer had sent is wasted. The changes to the first case's test follow an API, and its limit is the same.
