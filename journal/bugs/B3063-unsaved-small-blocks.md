# B3063. With small blocks, a slow disk leaves more than one from each peer unsaved

**Open.** With a slow disk, a thin link and blocks under 64 KiB, a power cut can cost 2 s of downloads and 64 KiB from each peer, which is more than [the limit](../../docs/limits.md#unsaved-downloads) of one block. They are fetched again.

Kind: data. Promise: 2: P10.

## How it showed

A developer (a model) found it while pinning the limit of [B61](B61-unsaved-chunks.md) for other sizes of block. On 1 Mbit/s, with four peers, blocks of 10 KB and commits of 1.4 s, 3.0 to 3.5 s were unsaved against a bound of 2.3 s (simulated, four seeds).

## Cause

A peer is asked for at least 64 KiB at once, and its oldest request of that size is never withdrawn, since what has come of an answer is lost with it.

## What was tried

Such requests were withdrawn too, and the peer was then asked for a half, a third or a quarter as much. A node with 1.5 times the chain's rate needs 0.67 of its link. With blocks of 10 KB and commits of 600 ms, simulated:

| Rule | Unsaved | Share of the link used |
|---|---|---|
| The one in use | 2.4 to 3.0 s | 0.74 to 0.81 |
| Halve, and grow by a quarter at each answer | 1.9 to 2.1 s | 0.61 to 0.63 |
| Halve, and grow by a thirty-second | 1.8 to 2.0 s | 0.66 to 0.70 |
| Quarter, and hardly grow | 1.7 to 2.1 s | 0.67 to 0.71 |
| Withdraw only a request that would break the bound by itself | 2.1 to 2.5 s | 0.63 to 0.70 |

The quartering used 0.64 to 0.71 with blocks of 30 KB, and still left up to 3.1 s unsaved with blocks of 2 KB. So each rule kept the bound only where the node might then fall behind for good, and none was kept. That is B61's conflict with promise 5 again.

## Tests

`TestBugAtMostOneMoreSmallBlockFromEachPeerIsUnsavedOnAThinLink` is expected to fail. `TestAtMost64KiBOfSmallBlocksFromEachPeerAreUnsavedOnAThinLink` bounds it, and must pass.
