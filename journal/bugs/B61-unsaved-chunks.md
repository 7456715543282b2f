# B61. On a slow disk 6 s of chunks were unsaved

**A limit.** The state's half is fixed. For blocks, a power cut can cost 2 s of downloads and one more block from each peer: see [the limits](../../docs/limits.md#unsaved-downloads).

An answer of one block that has begun to arrive is never withdrawn. So where a block is a large part of a second's download and the disk is slow, a power cut can cost 2 s of downloads and one more block from each peer at work.
On 1 Mbit/s with blocks of 90 KB that was 2.2 s in all with fsyncs of 200 ms, and 4.4 s with 700 ms (simulated). They are fetched again, and nothing that was reported as saved is lost. A disk that syncs in a few milliseconds, or a wider link, avoids it.

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

With fsyncs of 700 ms, a power cut would have cost a node that fetched the state 6.2 s of its download. The promise is 2 s.
For blocks it was 3.8 s, and 2.4 s after a first fix, when a peer had just fallen from 100 to 20 Mbit/s.

## Cause

A chunk counted as saved once the state had imported it, though the state made it durable later, in the background. And a pause stopped only new requests, while a peer that had once been faster had been asked for over ten seconds of work.
The first fix withdrew requests for blocks by their age, which says nothing of how many bytes they bring.

## Fix

The snapshot has its chunks saved 200 ms after the first has come (`snapshot/save.go`). If one is still unsaved after 500 ms, downloads pause, and the open requests for chunks are cancelled.

Once blocks have waited 500 ms for the disk, the fetcher adds up the bytes that are unsaved and those that are asked for (`fetch/unsaved.go`). It withdraws the latest requests beyond 1.8 s' worth,
at the pace of the last quarter second in which answers were awaited, and asks for no more until a commit has made room. Their peers are not blamed, if they also supply. After a second, which includes the wait for an earlier commit, downloads pause in any case.

A checkpoint of the present store took up to eight syncs in a row. They now overlap, and it takes as long as two. That is the state's half of this bug; the limit is about blocks.

## What no rule can do

- A commit cannot be hurried. If one takes over 2 s, what it holds is unsaved for that long. So the bound is on bytes, and such a disk only lowers the rate.
- A block can be checked, and so saved, only whole. One that takes a link or a peer 4 s is 4 s of unsaved download, on any disk.
- What a peer has already handed to the network arrives. When a peer fell from 100 to 8 Mbit/s, up to three answers of 1 MB were unsaved, which is 3.1 s at the new rate and a quarter second at the old.

## What was tried for the rest

The rest is not impossible: on a thin link, one peer at a time would keep nearer to the bound. Each way to it cost so much of the link that a node with 1.5 times the chain's rate would not have kept up, which is promise 5. Three seeds each, simulated:

| Rule | Unsaved on 1 Mbit/s, fsyncs of 700 ms | Share of that link used | Share used of eight slow peers, fsyncs of 200 ms |
|---|---|---|---|
| The one in use | 3.7 to 4.4 s | 0.55 to 0.64 | 0.85 |
| Also withdraw single blocks that are under half here | 3.0 to 3.7 s | 0.41 to 0.48 | 0.75 to 0.9 |
| Also start no further peer while a second's worth is arriving on a full link | 1.5 to 3.0 s | 0.32 to 0.46 | 0.2 to 0.5 |

The last takes slow peers for a thin link, as the transport does. Telling them apart is left to try. Withdrawing answers that had grown too long for their peer, on any disk, lost bytes and bounded nothing more.

A later attempt asked for a block only if all that was unsaved or asked for would then be within 1.8 s of the pace, for 10 s after any slow commit. With fsyncs of 700 ms it left 2.2 to 3.7 s unsaved, and used 0.36 to 0.38 of the link.
With 200 ms it left up to 2.2 s, as before, and used as little as 0.68 where 0.93 had been. Eight slow peers supplied 124 blocks of 400 in the time allowed, and peers that withhold held up the download, since what they are asked for counts. It was not kept: falling behind for good is worse than fetching two more seconds again.

On the slower disk no rule can keep both promises, if a block that has partly arrived counts as unsaved. A commit takes 1.4 s and a block 0.74 s of the link, so at most two blocks fit the bound. Commits of one block use at most 0.74 / 1.4 = 0.53 of the link.
During a commit of two, only 0.53 s more may arrive, so the next two are whole 0.95 s after it ends, and that uses 1.47 / 2.35 = 0.63. A node with 1.5 times the chain's rate needs 0.67. This does not hold for fsyncs of 200 ms, where a rule may exist.

A third attempt was for those. For 10 s after any wait of 150 ms for the disk, it asked for no further block beyond 1.8 s of the pace, but always allowed two. It told slow peers from a thin link by whether their paces add up, or by whether the downlink queues.
None kept the bound, and none was kept. With fsyncs of 200 ms, simulated:

| Rule | Unsaved on 1 Mbit/s, six seeds | Share of that link used | Share used of eight slow peers, three seeds |
|---|---|---|---|
| The one in use | 1.5 to 2.2 s | 0.94 to 0.96 | 0.83 to 0.89 |
| Always two blocks, and no limit if even two exceed the bound | 2.2 to 3.0 s | 0.92 to 0.94 | 0.62 to 0.75 |
| The same, only while the downlink queues | 2.2 s | 0.91 to 0.93 | 0.77 to 0.82 |
| The same, only while paces do not add up | 2.2 to 3.0 s | 0.92 to 0.94 | 0.82 to 0.87 |
| Always one block, and two if nothing is unsaved, while paces do not add up | 1.5 to 3.0 s; within the bound in four | 0.84 to 0.93 | 0.22 to 0.85 |

The rule limited only ordinary requests. Turns, trials and second copies still passed it, and which of those broke the bound was not traced.

A fourth attempt closed those ways. For 30 s after a wait of a second for the disk, no ordinary request, turn or second copy could take what was unsaved or asked for beyond 1.8 s of the best recent pace, or two blocks.
It did not keep the bound either, and was dropped. Why was not traced; what is asked for before the disk has shown itself slow still passes it. With commits of 1.4 s, simulated:

| Rule | Unsaved on 1 Mbit/s, five seeds | Share of that link used | Eight slow peers send 60 MB in blocks of 150 KB; of 1 MB |
|---|---|---|---|
| The one in use | 3.7 to 4.4 s | 0.50 to 0.64 | 163 s; 86 s |
| The limit, lifted for 30 s whenever the pace falls by 30% | 3.0 to 4.4 s | 0.41 to 0.58 | 178 s; 142 s |
| The limit, never lifted | 2.2 to 3.7 s | 0.36 to 0.44 | 581 s; 242 s |

With commits of 600 ms, which three fsyncs of 200 ms take, the rule in use leaves 2.2 to 3.7 s unsaved on that link.

A fifth attempt took the pace over 3 s, in case a short burst had misled the others, and held back requests only where two blocks fit the bound. On six seeds it left 3.0 to 3.7 s unsaved with commits of 1.4 s, and used 0.38 to 0.55 of the link.
With commits of 600 ms it left 1.5 to 3.7 s, and used 0.72 to 0.78. Eight slow peers supplied 111 blocks of 400 in the time allowed, or 365 if it applied only while the downlink queued, which then bounded nothing. It was dropped.

## Pinning the limit

The bound of 2 s and one block from each peer had been tested for one size of block. Other sizes broke it (simulated, four peers, four seeds each). A peer's last block could be unsaved while its next was spared too.
The fetcher now withdraws that second answer if there is no room for it. The peer has just supplied, so it cannot be starved. Small blocks are [B3063](B3063-unsaved-small-blocks.md).

| Link, block, commit | Bound | Unsaved before | After | Share of the link before | After |
|---|---|---|---|---|---|
| 1 Mbit/s, 90 KB, 0.6 s | 4.9 s | 2.2 to 3.7 s | 2.2 to 3.7 s | 0.82 to 0.93 | 0.85 to 0.92 |
| 1 Mbit/s, 200 KB, 1.4 s | 8.6 s | 4.9 to 6.6 s | 4.9 to 6.6 s | 0.72 to 0.92 | 0.66 to 0.77 |
| 1 Mbit/s, 200 KB, 8 s | 8.6 s | 6.6 to 11.5 s | 6.6 s | 0.25 to 0.34 | 0.23 to 0.30 |
| 4 Mbit/s, 300 KB, 1.4 s | 4.5 s | 4.3 to 4.9 s | 3.1 to 3.7 s | 0.55 to 0.62 | 0.47 to 0.53 |

Nothing changes while blocks wait under 500 ms for the disk.

A tester (a model) then ran real nodes for a minute each, with four peers, blocks of about 76 KB, `tc tbf` at 1 Mbit/s shared by all, and fsyncs delayed by strace. The bytes of answers received, less those saved, were at most 388, 374 and 278 KB
with fsyncs of 0.2, 0.5 and 2 s, against a bound of about 550 KB. The nodes received 0.80, 0.70 and 0.22 of what one with a quick disk did. That was one run each, and it was not checked that a second answer was withdrawn.

## Tests

`TestAtMostTwoSecondsOfChunksAreUnsaved`, which showed it, now measures 0.8 to 1.2 s (four runs, on a disk in memory). It takes half a minute, so it is marked long. It also passes the genesis to the state, which that now needs; its limit is the same.
`TestAtMostTwoSecondsOfBlocksAreUnsavedThoughAPeerHasJustSlowedDown` now measures 1.8 s. `TestAtMostTwoSecondsOfAWideLinkAreUnsavedHoweverSlowTheDisk` measures 1.2 to 1.6 s, with fsyncs of up to 4 s.
`TestAPauseWithdrawsTheBlocksThatASlowedPeerHasYetToSend`, `TestPeersAreNotBlamedForWhatASlowDiskWithdraws`, `TestPausesDoNotKeepASlowPeerFromEverFinishingAnAnswer`, `TestTheTimeThatABlockWaitedForAnEarlierCommitCountsAsUnsaved`.

`TestAtMostOneMoreBlockFromEachPeerIsUnsavedOnAThinLink` pins the limit, for three sizes of block and commits of 0.6 to 8 s, and fails without that rule. It took the place of an expected failure, which asked for 2 s alone in its first case.

## Cost

On a slow disk a snapshot takes several times as long. On any disk the state is saved up to five times a second during one, where it was twice. Neither was measured. `storage.State` has `SaveImport`.

Counting bytes costs nothing while commits take under 500 ms. On 20 Mbit/s a node used 0.58 of its link where it had used 0.64 with fsyncs of 400 ms, and 0.35 for 0.40 with 700 ms (simulated, means of three seeds). What a withdrawn answer had sent is wasted.

## Review

Someone who did not write the first fix tried it on blocks, and found the case of the peer that slows down.

Another who did not write it tried the bound on bytes. A liar could use the excuse for withdrawn requests ([B281](B281-excused-for-ever.md)).
Withdrawals kept no honest peer from finishing, in 18 simulated falls of its link or the node's from 8 to 100 Mbit/s down to 0.3 to 1.
The older test of that never reaches the new rule, so `TestWithdrawalsDoNotKeepAPeerThatHasSlowedDownFromEverFinishing` was added.
