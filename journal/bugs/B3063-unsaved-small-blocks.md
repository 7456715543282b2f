# B3063. With small blocks, a slow disk leaves more than one from each peer unsaved

**Fixed.** On every disk, small blocks and headers are asked for only while all that is unsaved or asked for fits [the limit](../../docs/limits.md#unsaved-downloads).

## How it showed

A developer (a model) found it while pinning the limit of [B61](B61-unsaved-chunks.md) for other sizes of block. On 1 Mbit/s, with four peers, blocks of 10 KB and commits of 1.4 s, 3.0 to 3.5 s were unsaved against a bound of 2.3 s (simulated, four seeds).

## Cause

A peer was asked for at least 64 KiB at once, and its oldest request of that size was never withdrawn, since what has come of an answer is lost with it. Headers count as unsaved too, and were asked for in the same size: beside blocks of 2 KB they were the larger part.

## What was tried first

Such requests were withdrawn too, and the peer was then asked for a half, a third or a quarter as much. A node with 1.5 times the chain's rate needs 0.67 of its link. With blocks of 10 KB and commits of 600 ms, simulated:

| Rule | Unsaved | Share of the link used |
|---|---|---|
| None | 2.4 to 3.0 s | 0.74 to 0.81 |
| Halve, and grow by a quarter at each answer | 1.9 to 2.1 s | 0.61 to 0.63 |
| Halve, and grow by a thirty-second | 1.8 to 2.0 s | 0.66 to 0.70 |
| Quarter, and hardly grow | 1.7 to 2.1 s | 0.67 to 0.71 |
| Withdraw only a request that would break the bound by itself | 2.1 to 2.5 s | 0.63 to 0.70 |

The quartering used 0.64 to 0.71 with blocks of 30 KB, and still left up to 3.1 s unsaved with blocks of 2 KB. So each rule kept the bound only where the node might then fall behind for good, and none was kept.

## Fix

Withdrawing was the wrong tool, since a small answer is in the network by then. For 30 s after blocks have waited 500 ms for the disk, the fetcher limits what it asks for instead (`fetch/admit.go`):

- All that is unsaved or asked for must fit a window: 1.8 s of the pace, and one block from each peer at work. The pace is the lower of those over a quarter second and over 3 s.
- A request for small blocks or headers is a thirty-second of the window, or one block, so several wait at each peer.
- The window is filled even while downloads are paused for the commit. What fitted it is withdrawn only if the pace falls by a quarter.
- Only a request for one block must finish. A peer whose oldest request was withdrawn is next asked for one block, so it is not starved.

Simulated on 1 Mbit/s with four peers, eight seeds, from 5 s after the start:

| Block, commit | Bound | Unsaved before | After | Share of the link before | After |
|---|---|---|---|---|---|
| 2 KB, 0.6 s | 2.07 s | 2.54 to 3.40 s | 1.73 to 1.76 s | 0.73 to 0.85 | 0.81 to 0.85 |
| 2 KB, 1.4 s | 2.07 s | 3.14 to 3.82 s | 1.69 to 2.09 s | 0.42 to 0.57 | 0.36 to 0.48 |
| 2 KB, 8 s | 2.07 s | 3.66 to 4.19 s | 2.09 to 2.49 s | 0.11 to 0.17 | 0.05 to 0.09 |
| 10 KB, 0.6 s | 2.33 s | 2.88 to 3.38 s | 1.98 s | 0.73 to 0.82 | 0.79 to 0.88 |
| 10 KB, 1.4 s | 2.33 s | 2.96 to 3.46 s | 1.89 to 2.09 s | 0.43 to 0.52 | 0.44 to 0.46 |
| 10 KB, 8 s | 2.33 s | 2.62 to 3.14 s | 2.09 to 2.49 s | 0.11 to 0.16 | 0.06 to 0.09 |
| 30 KB, 0.6 s | 2.98 s | 2.46 to 3.20 s | 2.46 to 2.71 s | 0.74 to 0.83 | 0.84 to 0.88 |
| 30 KB, 1.4 s | 2.98 s | 2.95 to 3.45 s | 2.46 to 2.71 s | 0.42 to 0.53 | 0.51 to 0.57 |
| 30 KB, 8 s | 2.98 s | 2.95 s | 2.46 to 2.95 s | 0.07 to 0.15 | 0.06 to 0.13 |
| 100 KB, 0.6 s | 5.28 s | 2.46 to 3.28 s | the same | 0.82 to 0.88 | the same |
| 100 KB, 1.4 s | 5.28 s | 3.28 to 4.10 s | the same | 0.48 to 0.60 | the same |
| 100 KB, 8 s | 5.28 s | 4.10 s | the same | 0.13 to 0.17 | the same |

So with commits of 600 ms the bound and promise 5 do not conflict. With 1.4 s neither the old rule nor the new one reaches 0.67. Two commits' worth are unsaved at once, so a node that keeps 2 s could use at most 2 / 2.8 = 0.71 there, and 0.125 with commits of 8 s.
On 20 Mbit/s with blocks of 10 KB, the share rose from 0.75 to 0.86 with commits of 600 ms, and from 0.37 to 0.52 with 1.4 s (one seed).

Steps on the way, with commits of 600 ms and four seeds:

| Rule | Unsaved; share, with 2 KB | With 10 KB | With 30 KB |
|---|---|---|---|
| Small requests for blocks alone | 2.1 to 3.1 s; 0.70 to 0.77 | 1.7 to 2.0 s; 0.67 to 0.72 | 2.0 to 2.5 s; 0.63 to 0.67 |
| A window, and small requests for headers | 1.6 to 2.2 s; 0.71 to 0.76 | 1.6 to 1.7 s; 0.66 to 0.72 | 2.2 to 2.5 s; 0.74 to 0.79 |
| Also fill it in a pause | 1.9 to 2.5 s; 0.80 to 0.86 | 1.7 to 2.0 s; 0.74 to 0.83 | 2.2 s; 0.75 to 0.77 |
| Also the lower pace, smaller requests, and no second block for an idle peer | 1.8 to 1.9 s; 0.82 to 0.85 | 1.7 s; 0.73 to 0.76 | 1.5 to 2.5 s; 0.54 to 0.64 |
| Also room for a block from each peer | 2.1 to 2.3 s; 0.83 to 0.86 | 2.1 to 2.6 s; 0.89 to 0.91 | 2.2 to 2.5 s; 0.64 to 0.66 |
| Also keep what fitted | 1.8 s; 0.80 to 0.85 | 2.0 s; 0.80 to 0.86 | 2.5 s; 0.89 to 0.90 |

## The rest of it

That left the time before a commit had been slow, when each peer was asked for 64 KiB. A starting node's first four answers of headers were 2.09 s of this link, and when a quick disk turned slow, up to 2.39 s were unsaved against 2.33 s.

| On a quick disk too | Unsaved as it turns slow; in the first commit | Cost |
|---|---|---|
| The window and the small requests | 1.98 s; 1.8 s | A node among 20 liars got 3.6 KB in each of the honest peer's turns, and missed its 45 s. Forty small blocks behind a withheld full one came one a round trip |
| **The window alone.** A peer's oldest request for one block takes none of it | within the bound | No test's limit was missed |

So the window always holds, and only the size of requests depends on the disk.

## Cost

A first download begins with a window of 115 KB, which grows with the pace. With commits of 8 s and blocks up to 10 KB, the download is about half as fast as it was. Headers go first, so with blocks of 2 KB the first block can then take two minutes.
When a link falls from 4 to 1 Mbit/s, small answers are already in the network, as [B61](B61-unsaved-chunks.md#what-no-rule-can-do) says. With commits of 600 ms, 270 to 660 KB were then unsaved, where 360 to 430 KB had been (six seeds). That is within 2 s of the old rate, and not of the new.

## Tests

`TestAtMostOneMoreSmallBlockFromEachPeerIsUnsavedOnAThinLink` and `TestAtMostOneMoreSmallBlockFromEachPeerIsUnsavedOnceADiskIsKnownToBeSlow` fail without the fix. `TestCommitsOf600MsLeaveAThinLinkEnoughToCatchUpOnSmallBlocks` holds promise 5.

`TestAtMostOneMoreSmallBlockFromEachPeerIsUnsavedInTheFirstCommit` and `TestAtMostOneMoreSmallBlockFromEachPeerIsUnsavedAsADiskTurnsSlow` fail unless the window always holds.
