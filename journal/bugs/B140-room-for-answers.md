# B140. A crowd that takes its answers slowly keeps a server from its other peers

**Partly open.** About 45 hostile peers that take an answer and then stop reading can hold a server's other peers to about 256 KiB a round trip, which beyond 300 ms is less than full blocks need. Have nearer suppliers, or several.

Kind: behind. Promise: 5: P42, P83.

About 45 peers that each take an answer or two, and then stop reading, can hold every other to its reserve, for as long as they stay. A peer that is over about 300 ms away then gets full blocks more slowly than the chain
makes them, or over 150 ms among 250 askers. So it does not catch up if it has no other supplier. Nearer peers or more of them avoid it, and so does a server with over 4 GiB of `--memory`. See [the review](#review) and [what came after it](#room-for-peers-that-read).
No rule that reserves memory before the work can end this, and [two that were built](../memory-for-answers.md#answers-to-peers) cost more than they gained.

## How it showed

Found by a reviewer of the fix of B37.

The review of [B37](B37-herd.md) found it, with a stand-in for the transport. On the real one, beside 100 peers that each took 128 kbit/s, two quick peers got no block in 20 s.
A peer that took under 100 kbit/s was dropped before each full block had arrived.

## Cause

An answer was held whole until it had been taken, and the room held about 60, which is fewer than a node has peers. Nothing can take room back from a peer that proves slow, except ending it.

## Fix

Every peer has a reserve, which no other can take (`serve/room.go`). Half of the room is a pool in which answers are held whole, as before. The other half is shared out equally.

- An answer for which the pool has no room is given to the transport in *excerpts* of half a reserve. Each time that the peer has taken one, the answer is read and encoded again.
  The bytes on the wire are the same, so the protocol has not changed, and every client gains.
- The second reading asks for exactly what the first one gave, and must have the same length and checksum. If it has been pruned meanwhile, the answer is withdrawn and the request refused.
  A stream cannot withdraw, so there the connection is closed. Other bytes are never sent.
- A chunk of state cannot be read again, since finality moves on. It is cut to fit the reserve.
- Nobody is ended for being slow while the room is full, and a new group no longer waits behind the others. Both rules are gone.

Considered and not built: ending or recalling whoever is slow, which drops an honest herd again; a new message for parts of a block, which would help only clients that know it;
and writing answers to a file, which lets a peer make the node write to its disk.

## Attempts at `96fdad9a`

The reserves of peers that are not there lie idle, so two ways of using them were tried, on the test's stand-in. The crowd came one by one, and each took two answers and stopped.
Cells are the blocks that a peer 600 ms away got while the chain grew by 30, and the MiB held at the end, of a budget of 64.

| Crowd | 45 | 60 | 120 | 250 |
|---|---|---|---|---|
| As it is | 18; 42 | 18; 46 | 18; 60 | 10; 83 |
| Reserves shared out for 64 peers, not 128 | 43; 44 | 43; 59 | 18; 81 | 10; 104 |
| Unclaimed reserves lent to the pool | 43; 44 | 43; 59 | 18; 76 | 10; 99 |

Both were dropped. They cure a crowd of the test's size, but one of 120 does as much harm as before, and then pins 16 to 21 MiB more. [The bound on memory](B1760-siege-passes-the-memory-bound.md) has no room for that.

## Tests

- `e2e.TestASlowCrowdDoesNotKeepAServerFromAQuickPeer` is the case above, on the real server and transport. The quick peers, over UDP and over TCP, now get 15 blocks in 3.6 s.
- `serve.TestACrowdThatTakesAnswersSlowlyDoesNotKeepAQuickPeerFromTheTip`, the first case, passes. Its stand-in has learnt to take excerpts, at the pace at which it takes whole answers.
- `p2p/excerpt_test.go` sends and recalls excerpts in the stream, the tunnel and datagrams. `serve/excerpt_test.go` holds each kind of answer, a chain that grows or is pruned meanwhile, and cancelling.
- The herds of B37 pass. Both of 90 peers got all 270 blocks that their links carry. The first had got 173, and on a saturated machine now got 228.

**Existing tests have changed.**

- `p2p.TestAVerySlowPeerIsNotEndedWhileOthersFillTheRoomForAnswers` called the function that ended peers. It now waits for 16 s with a peer that takes nothing, and fails on the old code.
- `p2p.TestWhatAPeerTookLongAgoDoesNotMakeTheUplinkSeemBusy` and `TestTheLatestOfThePeersThatTakeNothingGiveWayWhenAnswersHaveNoRoom` demanded that peers be ended to make room, and are gone. The first test above demands that none is, and that others are served.
- `e2e.TestAHerdThatSharesAThinUplinkIsNotDropped` made sure that the room was nine tenths full. It now makes sure that the pool is, and that every peer's answer has begun.
- `p2p.TestLittleWaitsInYamuxForAPeerThatDoesNotRead` waits on another counter.

## Cost

- At the default `--memory`, 30 full answers are held whole, where 60 were. Beyond that each is read and compressed up to 9 times, or 11 at the least budget, and up to 31 times among 400 askers.
  Hashing, compressing and encoding one took 5 ms. That work gets half of the cores, which bounds what a crowded server sends to about 200 Mbit/s for each two.
- Peers that never read over UDP now keep their part of the pool for as long as they stay.
- **A reserve bounds the rate.** While a crowd fills the pool, a peer gets about 256 KiB in a round trip and 40 ms. [The review](#review) has the figures.
  A `--memory` above 4 GiB gives larger reserves.
- With over 128 askers the reserves shrink, and can [pass the budget](../attack-catalogue.md#the-budget-for-peers) by a bounded amount.
- `machine.Env` has `SendExcerpt` and `BulkHeld`, and package `wire` has `Excerpt` and `AnswerID`. The simulator has no budget for peers, so it sends no excerpts.

## Review

Someone who did not write the fix tried to break it.

- **No wrong or mixed bytes were found.** The second reading was followed by hand through a reorg, pruning, damage and a move of finality. Each gives the same bytes, or fails the check of length and CRC-32.
  Nothing else writes to the bulk stream. `p2p.TestExcerptsThatAreRecalledOrGivenUpAtRandomNeverMix` cuts, recalls and gives up answers at random on each route, and passes.
- **A crowded server could not export some states at all.** That is [B250](B250-keys-that-share-a-prefix.md), and fixed.
- **Reading again could take four cores**, for a ninth of the bytes that it took before, or less. It now gets half of them (`serve.TestAnswersThatAreReadAgainGetHalfOfTheCores`).
- **A slow client of plain streams could be ended** for the copies of its answer. That is [B251](B251-copies-of-an-answer.md).
- Small chunks of an evenly spread state are not taken for slivers (`fetch.TestChunksThatAreCutToFitAReserveAreNotTakenForAnAttackOfSlivers`).
- **`--memory` + 256 MiB held**, in one siege of a real node with `--memory 256MiB` that was altered to open all its inbound slots. 400 peers dialled, asked for full answers and never read.
  Peers were charged 59 MiB, where answers have 48, and the process took 460 MiB of 512. With 240 of them beside every other attack it took 457, and 487 with callers too. The state was small.
- **The bound on the rate breaks promise 5, and is open** (`serve.TestPeersThatNeverReadDoNotHoldADistantOneBelowTheChainsRate`).

These are the full blocks that a peer got while the chain grew by 30, with a stand-in for the transport. Its link carries 44.

| Round trip (ms) | 100 | 150 | 200 | 300 | 400 | 600 |
|---|---|---|---|---|---|---|
| No crowd | 44 | 44 | 44 | 44 | 44 | 44 |
| 45 or 120 that never read | 44 | 43 | 38 | 28 | 24 | 18 |
| 250 | 34 | 30 | 23 | 18 | 14 | 10 |
| 250, with no pool and twice the reserve | 44 | 41 | 38 | 27 | 23 | 18 |

The last row was tried as a cure. It only moves the limit, and puts it on a server without a crowd too. What has been sent is held until it is acknowledged, and a distant peer needs more of that than an equal share.
Left to try: lend the pool only to peers that are seen to keep up, and take it back by dropping unacknowledged excerpts, which could be read again.
A loan alone would not do: 8 peers would each take one answer quickly and keep the next. Nor does `Recall` take one back, since it frees no answer that has begun to leave, in a stream or in datagrams.

**The changed tests.** The two that were deleted demanded that a peer be ended to make room, which is the fault that the first case shows. What they protected, that others are served, is now demanded of the real transport.
They did not cover the rate. The rewritten test of a very slow peer is stricter, as that peer takes nothing. That it fails on the old code was checked only by reading. The herd's new precondition is right for the new room, and its assertions are the same.
The test of yamux waits for the same 64 KiB on another counter. The stand-in `smallEnv` holds an excerpt for its share of an answer's time, so its crowd is as slow as before.
The two defences that left the list have left the code.
A second reviewer read the bound on answers that are read again, and found nothing.

## Room for peers that read

The last 4 MiB of the pool are now only for peers that have just taken a megabyte, and left none of it waiting for over 4 s. That is more than a kernel takes for a program that never reads. Such a peer earns this through its reserve,
and is not held up by what waits in the streams of others.

`serve.TestPeersThatNeverReadDoNotHoldADistantOneBelowTheChainsRate` passes unchanged, though its stand-in has a new option. The same measure as above, with the same stand-in:

| Round trip (ms) | 100 | 300 | 600 | 1,000 |
|---|---|---|---|---|
| 45 or 120 that never read | 44 | 44 | 42 | 40 |
| 250 | 44 | 43 | 40 | 37 |

The cost is that newcomers and middling peers have 4 MiB less of the pool.

**Still open:** a crowd that takes an answer quickly and keeps the next holds the peer to 18 blocks, as before (`serve.TestPeersThatReadAndThenStopDoNotHoldADistantOneBelowTheChainsRate`). Once the pool is full, three or four such peers take that last part.
Until it stops, such a peer is just like the honest one, and promise 83 lets it then keep an answer for a quarter of an hour. So no rule of who gets room is a full fix. That needs transports that can forget what they have sent, and read it again if it is lost.
Every peer still gets its reserve in each round trip, so its head goes on advancing.

## Review of that room

Someone who did not write it read it at `5635544c`, and saw its test fail without the last 4 MiB. That test lost only its mark, and the stand-in's new option is off in it.
Nothing was found beyond what is listed as open. No whole node was attacked.
