# Staying at the tip on one and a half times the chain's rate

Promise 5 says that such a link is enough. All figures are simulated, on small networks, and are trials.

## The problem

About one streamed seed in a hundred of the swarm left a node with 1 Mbit/s behind a chain of 0.16. We blamed tiny segments: a chunk carries 247 bytes and
a packet's headers whatever its data, so a block of 90 KB in twenty segments takes four copies. That was only the trigger. The swarm's link has six times the chain's rate, so
we wrote nine scenarios with exactly one and a half: tiny segments, whole blocks, full blocks and quick ones, with and without ten peers that drip among eight that do not.
**Every one failed**, with whole blocks and no attacker too. The worst lags were 8 to 20 s, and among drippers a node fell behind for good.

## The causes

| What the traces showed | What it does now |
|---|---|
| The only way to learn whether the stream fits was to try it, every minute. Each try cost 10 s of lag. | A header gives a block's size and its number of segments, and headers come anyway. From the last minute's the node works out what following would take, and what queue it would leave (`forecast.go`). |
| A node subscribed again with two answers on their way. Answers yield to chunks, so they stood still, and it had to leave again. | It returns only once what it lacks fits in what the stream leaves of the link. |
| The age of a backlog was reckoned from the best *linked* header. After a reorg the heavier chain's headers waited behind the starved answers, so the backlog never looked old (seed 70259). | It is reckoned from the heaviest header. |
| With full blocks, half of the bytes were second copies. An answer that shared the link with two others looked slow after a second. | An answer that is arriving has twice its time on the link before it is judged, and four times before it is doubted at the tip. A second peer is reckoned to need the time of a whole block, and not of its usual request. |
| Peers were measured while they shared the link, so a stranger's assumed rate beat them all, and most blocks went to a new connection or a dripper. | A stranger is assumed to fill at most an eighth of the link. No peer is drawn at random while the link is full with a few blocks, nor one that ignored its last `Cancel`. |
| A near peer was asked as soon as the header came, refused, and was passed over from then on. | A node that is about to get a block holds such a request for up to 600 ms. |
| Two blocks queued at one peer were the whole budget, however slow that peer became. | Another peer is put to work if those at work have not filled 0.7 of the link in 2 s. |
| A fast peer sat idle while slow ones held the budget. | One that has just delivered at twice the pace of all the others always gets more, their blocks included. |

The worst lag from 110 s on, in seconds, over four seeds; before, it is that of the whole run, over three. A node refuses queries beyond about 6.

| Chain and link | Before | After | Among drippers: before | After |
|---|---|---|---|---|
| 166 KB in tiny segments, 1 Mbit/s | 17 | 2.4 | 24 | 5.4 |
| 166 KB whole, 1 Mbit/s | 13 | 1.9 | 12 | 1.7 |
| Full blocks, 6.3 Mbit/s | 14 | 2.4 | never | 2.1 |
| Full blocks in tiny segments, 6.3 Mbit/s | 21 | 2.1 | | |
| 16 KB every 200 ms, 1 Mbit/s | 11 | 1.1 | | |

These nodes start with the chain, and the first minute still has lags of 5 to 15 s while they learn their link and their peers.

## What failed

**Judging by the transport's estimate of the moment.** It dips whenever the peers' uplinks are full. In `thin-all` 118 of 120 nodes left in the first such dip, and p99 went from 1.5 to 3.9 s.
The scheduler uses the greatest estimate of the last three or four seconds, and none leaves.

**Following whenever the stream fits at all.** Full blocks take 0.78 of 6.3 Mbit/s. Among drippers the relay then fell behind, as it judges no parent while the link is busy,
and each return cost 15 s. Leaving as soon as the lag exceeded the forecast queue still cost 7.6 s each time. Fetching has the same median lag on such a link, 1.7 s, at 1.06 copies
against 1.24. So a stream fits only if it takes at most 0.7 of the link. A node beyond that still follows until it is first 2.5 s behind.

**Not built: a least size for segments.** The default is already 48 KiB. A sequencer may choose otherwise, and a node has to keep up with any.

## What a thousand more seeds found

With all of that, 6 of the streamed seeds from 81001 to 82000 failed.

- **Two answers waited behind the stream's bursts** (81088, 81994). The stream fitted, but a block had to be fetched, and answers yield to chunks. A node whose stream takes over a quarter of its link now leaves at 2.5 s behind.
- **A node went live far behind**, against promise 3 (81277, 81608, 81900). Final headers beyond the window are only on disk, and those in memory had been signed in one burst. It takes the swarm's window of 16 headers.
- **Instant finality held up the tip** (81629). The archive referred the node elsewhere for a final block, and the node then waited 5 s to apply a batch.

After these fixes the streamed seeds 91001 to 92050 and the whole ones 93001 to 93500 all passed.

## Overload

Slow nodes use 0.70 to 0.71 of their link (100 nodes, two seeds), where 0.8 is wanted. They lose the first 4 s to the relay. After that one answer at a time brings 0.78 of the link's rate, and more at once bring no more and finish out of order.
Adding a peer whenever under 0.85 of the link was in use kept four answers open, and gave 0.58. Where the other 0.22 goes was not traced.
