# B1501. Behind a thin publisher of tiny blocks, no node of a new network went live

**Partly open.** Behind a publisher with about 500 kbit/s up, about one new network in twelve has nodes that are up to 18 s behind.

Kind: behind. Promise: 5: P41.

On 4 simulated seeds of 48, nodes of a new network whose publisher has 500 kbit/s up were still at times 7 to 18 s behind after the first 40 s.

## How it showed

Found by a developer (a model) who was adding `scenarios/stalls/12-tiny-blocks.yaml` to CI. The publisher has 500 kbit/s up, which is eight times the chain's rate. With seed 1 none of the other 59 nodes was live after a minute. That breaks P42. All of this is simulated.

## Cause

Until it has measured its uplink, a publisher deals every segment in chunks, which for a block of 1.9 KB take ten times its size. It queued 320 to 400 KB of them in its first six seconds.
It then sent new segments whole, but the old chunks stayed in the queue, and drained only by what the chain and the upkeep left. Answers wait behind all chunks, so none left for 20 s or more.
The nodes had the newest blocks, but lacked a few early ones that only the publisher held.

## Fix

When a publisher begins to send small segments whole, it takes back their queued chunks and sends those segments whole too (`uplink.replaceQueuedChunks`). Chunks for a peer that cannot read whole segments stay.

| The last node is live after, s | Seed 1 | 2 | 3 |
|---|---|---|---|
| Before | over 35 | 25 | 28 |
| The publisher declines pulls while it has a backlog (dropped) | 34 | 27 | |
| It declines all pulls (dropped) | over 35 | 27 | |
| The fix | 20 | 19 | 13 |

In two more draws of seed 1 it was 22 and 42 s. In the second the publisher had measured its uplink early, yet 3 to 7 s of segments stayed queued for 20 s, and again no answer left.

In six further draws it was 17 to 25 s in five, and over 35 s in one. With pulls declined in a backlog as well, two of those six were over 35 s, so that was dropped again.

### One copy first

A later trace showed a circle. All 59 peers pulled a late segment from the publisher, which sent 25 to 90 chunks a second in answer. Three copies of each segment went before all answers, and took about two thirds of its estimated uplink.
So the next segment was later still, and some never left.

While a publisher that deals whole segments has a backlog of over 250 ms, only one copy of each now goes first, to a receiver that is drawn at random. The other two yield, so answers get their usual share beside them.
It also ignores pulls of small segments then. It does not decline them, since that takes room too.

| Seeds 1 to 48, judged from 40 s on | Seeds that fail | In which no node goes live | Worst lag, s |
|---|---|---|---|
| Before, at `b466a8ba` | 11 | 2 | 59 |
| After | 4 | 0 | 18 |

Seeds 3, 7, 36 and 45 fail, and have not been traced. The first three passed before. The two rules were not measured apart.
Giving answers a fifth of an uplink that the roots had filled for 3 s was tried and dropped: three seeds of six failed.

## Tests

`relay.TestAPublisherThatFindsItsUplinkThinTakesBackTheQueuedChunksOfSmallBlocks` has the first rule. `relay.TestAThinPublisherWithABacklogSendsOneCopyFirstAndAnswersNoPulls` has the others, and was seen to fail without them.
`steady.TestANetworkGoesLiveBehindAThinPublisherOfTinyBlocks` requires seed 1 of the scenario, and one of the next four.

## Cost

A segment of which only a few chunks were still queued is sent again, once. In a backlog, a first copy that goes to a hostile root delays its segment until the second has left, and a node that lacks a segment must get it from another peer or fetch the block.
