# B380. On a very slow downlink a node with many peers does not reach the tip

**Partly open.** On a downlink of about 64 kbit/s or less, a node with several peers can stay behind a large block for good.

Kind: behind. Promise: 5: P41, P42.

A node with 64 kbit/s and twenty peers, or 24 kbit/s and four, can stay behind a large block for as long as the chain runs. Two fixes for that caused worse bugs, and were undone. Its own dials no longer keep it from every peer.
At 128 kbit/s with blocks of 20 KB, which is 1.6 times the chain's rate, upkeep leaves so little that it gains only slowly. No answer is wrong. Fewer peers avoid it.

## How it showed

Found by the author of the fix of [B266](B266-relay-starves-history.md), who ran its scenario with more nodes. It showed before that fix too. All runs were simulated.

A node with 64 kbit/s and twenty peers, or 24 kbit/s and four, stayed behind a large block for as long as the chain ran.

## Cause

Several rules take no link to be thinner than about 500 kbit/s, since a lower estimate mostly shows slow peers. These were seen or read, and their shares were not measured:

- A node may always dial once a second, which is reckoned as 48 kbit/s (`leastDialsPerSecond`, `Link.Upkeep`).
- The fetcher puts less than 64 KiB a second down to its peers (`thinnestLink`), so it asks others for the same block, and the copies share the link.
- Headers come from several peers, and the transport's estimate is never below 16 KB a second. With UDP at 16 kbit/s even one peer's data can sink to a few dozen bytes a second, for minutes. That was traced in two of the four runs that failed, of eight that lasted half an hour.

Traces then showed two collapses. Ten or more copies of the block shared the link, and their peers were dropped before any had ended. And at 32 kbit/s or less the replies to dials waited behind each other until all had timed out, so a node could have no peer at all.

## Fix

The second is fixed. From within it looks just like a dead book, for which the cure is more dials, so the node tries both in turn.
It makes **one dial at a time** (`peerset/lull.go`) for 20 s after each 40 s in which 16 dials have failed and none was answered within a second. Slow answers prolong that up to 5 minutes, and a quick one ends it.
That lull has since been [replaced](../one-search.md#the-lull) by a wait between retries that grows to 30 s, which does as well.

**Polls and the estimate** (`W4`). On 24 kbit/s the link's queue is 8 s long. A sender allowed one second for it at most, and nothing for the way back, so polls and their reports offered over half of the link's rate.
A link whose last two reports each took 2 s now waits as long before it polls (`datagram/swamped.go`). And each verdict could only halve the estimate, which so needed 50 s to fall from its first guess. Behind a queue of 2 s a verdict now counts in full.
Of 24 seeds with tiny blocks, 15 failed before, and 2 with both. Of 30 others, 10 failed without the second rule, and 3 with it. Sending only one run at a time on such a link gained nothing more, and was dropped.

**Tried, and undone: few copies** (`3f95cd9a`). A block of 64 KiB or more that two peers had been asked for was asked of a third only after two minutes, and the wait doubled up to five. Nothing was withdrawn.
The rule held only while some of the block kept coming, or for 10 s before any had. It was off for ten minutes after answers had come at over 21 KB a second.
Drippers look the same, but leave the link empty. So the node sent its peers a tiny request in turn, and three replies in a row that met no queue lifted the rule.

With twelve peers and a block of 300 KB, the fetcher alone had not got it after five minutes in 9 of 10 runs on 32 to 64 kbit/s. With the rule it took 216 and 264 s on 32 kbit/s, over TCP and UDP. An honest peer that joined six drippers had sent the block after 23 s.
Without the first 10 s, four to six copies were open before a byte had come, and nearly all of those runs still failed. Withdrawing all but one copy after 30 s gained little, since senders finish much of what they have begun.
Holding back the second copy too was a little quicker, but let one dripper delay a new node by seconds.
But a busy uplink or a long path delays replies too, and then two slow peers kept a fast one unasked ([B1710](B1710-slow-peers-keep-a-fast-one-unasked.md)).

**Tried, and dropped: one copy.** When three copies of the next block were arriving at under 16 KB a second in all, the node withdrew all but the furthest, for a bounded time, and for at most a fifth of all time.
With 64 kbit/s and twenty peers, 6 runs of 6 then ended at the tip. But six peers that drip look the same. What should tell them apart did not (simulated):

| The link is not thin if | Runs at the tip, of 6 | An honest peer that joins the drippers has sent the block after |
|---|---|---|
| (no such rule) | | 1.3 s |
| any peer's datagrams show no queue | 1, since a standing queue soon passes for part of the path | 21 s |
| any answer came promptly | 5 | over 45 s, since it was never asked |

With UDP on 32 kbit/s the rule failed anyway: what the withdrawn senders had already begun took the link over four minutes.

**Tried, and undone: one supplier** (`5a1ea8f1`). If the head had stood still for 20 s, under 32 KiB a second arrived, and copies of the next block were among it, the node kept to the peer that was furthest with that block.
It withdrew all other requests, left the relay and did not dial, for 3 minutes or more. Simulated, with a block of 330 KB, that gave the figures below. Without it, none of six runs on any of these links had the block in 400 to 600 s.

| Link | Peers | Runs | Had the block after | At the tip in the last minute |
|---|---|---|---|---|
| 64 kbit/s | 20 | 10 of 400 s | 144 to 244 s | 10 |
| 24 kbit/s | 4 | 10 of 1,800 s | 256 to 402 s | 10 |
| 32 kbit/s | 12 | 10 of 1,800 s | 222 to 648 s, and once 1,446 | 6 |

But any outage of 20 s could begin such a spell ([B875](B875-outage-ties-a-node-to-a-slow-peer.md)), and one liar could exploit it ([B876](B876-liar-prolongs-one-supplier.md)). The first is far more likely than a link this thin.

Also tried, and dropped: spells of one minute, after which the copies undid most of the gain. Dialling seldom (`Frugal`) alone had cured two of four runs at 24 kbit/s, and none at 64.

**What is left.** The copies, and the upkeep: announcements, statuses and the handshakes of peers that dial the node take most of such a link.
On 64 kbit/s with twenty peers, control messages were 2.5 KB a second before their packets' overhead, and answers got 1 to 3.
At 24 kbit/s with two or four peers, a simulated node also stalled after about 17 minutes on tiny blocks alone, with or without the rule of one supplier. That was not traced.
At 12 kbit/s over TCP, with one peer, 7 simulated runs of 8 ended far behind, five of them with no block at all.
Left to try: let an operator state the link's width, so that the node need not guess it, and keep fewer peers on a thin one.

## Tests

`steady.TestANodeOnASlowDownlinkFindsPeersInSpiteOfItsOwnDials` runs 96 seeds, of which 41 failed at `3a3940b7`, and 10 do now. At most 6 of the first 24 may fail, and 24 of all. That all pass is expected to fail.

These show what is left, and are expected to fail. The first three passed with the rule of one supplier.

- `fetch.TestCopiesDoNotKeepABlockFromCrossingAVeryThinLink`
- `steady.TestUpkeepLetsANodeOnASlowDownlinkAmongManyPeersGetALargeBlock`
- `steady.TestItsOwnDialsDoNotKeepANodeOnASlowDownlinkFromEveryPeer`
- `steady.TestUpkeepLeavesANodeOnASlowDownlinkEnoughToCatchUp`

In the last three no other node may be late, and no other promise broken. `fetch.TestCopiesDoNotKeepABlockFromCrossingAThinLink` is the first on 192 kbit/s, and must pass.

Another fix must also pass the tests of B875, B876 and B1710, `fetch.TestDrippersDoNotTieANodeToOneOfTheirCopies` and `fetch.TestLiarsThatNeverFinishDoNotKeepANodeFromASlowerHonestPeer`.

## Cost

A node whose dials all fail makes about a third fewer. No message has changed.

## Review

Someone who did not write the fix attacked it at `5635544c`, on real processes. **The rule of one supplier broke promise 42 in two ways, which `3a38e88a` did not.**

- **An outage of about 20 s begins a spell, with no liar.** It meets every test of a thin link, and the peer that was in mid-answer is kept, which is often a slow one. The link's return does not end the spell, since the pace is compared with that of the outage.
  Eighteen nodes were cut off for 18 or 22 s while they caught up from one peer with six times the chain's rate and three with half of it. Four began a spell, and took 235 to 304 s to the tip. The others took 27 to 74 s, and twelve of the older build 22 to 104.
  The site's case (`d759740e:results/promises.md`) failed in three runs of three, each time at nodes that had begun a spell.
- **A liar can keep the spells from doubling.** One that outlasts its length by a minute counts as a gain, though a block or two buy that minute. So an honest peer that needs over 40 s for a block is cut off each time.
  With a block of 1 MB every 90 s and an honest peer of 1.8 times that rate, one liar held the head to block 6 of 16 after 21 minutes, in two runs of two. It then mistimed a cycle, and lost its hold. Without the liar, and with it on the older build, the node kept up.

The rule was then undone. The tests of both rules failed without them. No test failed without the doubling. The older test lost only its mark.
The lull was only read: a liar that answers slowly in each one can hold dials to one at a time for 5 minutes in about 6, until any dial is answered quickly.
