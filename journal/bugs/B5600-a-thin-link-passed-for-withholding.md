# B5600. On a thin link a node answered from a branch that the chain had left, though no peer withheld

**Partly open.** Without UDP, on a downlink of about 64 kbit/s or less, a node that fetches large blocks of a heavier chain now and then answers from its old head meanwhile. So it does on any link where one block needs over three minutes.

Kind: data. Promise: 3: P25.

## How it showed

It is `t-rec/05`, found by a model, as a tester, on real processes. Ten blocks were replaced by eleven of 900 KB, and honest peers kept the node's downlink full.
Whenever 10 s passed between two whole blocks, the node turned `live` on the old branch. At 0.6 Mbit/s it answered 82 of 178 queries so, and at 1.2 Mbit/s 65.

## Cause

Only a verified body or diff renewed the refusal, and a block cannot be verified until it is whole. [B3080](B3080-hung-disk-lets-the-refusal-lapse.md) had excused the node's disk and processor, but not its link.

## Fix

**The 10 s do not count time in which the node's own downlink may be why no block is whole,** up to three minutes between two verified blocks. That is time in which the link is full, or brings any block that was asked for.
But a link that has carried 32 KiB at 4 Mbit/s in the last 5 s has room, and then all time counts. No peer can feign such a burst, so none can make a thin node's refusal lapse. The same rule limits [B5608](B5608-junk-prolongs-a-refusal.md).

A first fix counted only the bytes of the awaited chain, in chunks or answers. A trace showed why that still lapsed on very thin links. Chunks that were of no use clogged the link for 8 s before any answer came, and the transport's `DownBusy` flickered while a block of the old branch took the link.

| Simulated draws in which it lapsed, with UDP and without | 64 kbit/s | 100 | 150 | 400 to 2,000 |
|---|---|---|---|---|
| The first fix, of 10 each | 4 and 4 | 2 and 8 | 0 and 4 | none |
| This rule, of 16 each | 0 and 2 | none | none | none, from 250 to 5,000 |

Since then `DownBusy` must hold at two looks in a row, and none of 120 more draws from 100 to 1,200 kbit/s lapsed. Before that, on real processes, the tester's script had no wrong answer in 177, at each of 0.15, 0.6 and 1.2 Mbit/s (one run each).

| Considered | Outcome |
|---|---|
| Stop the time only while all peers' datagrams are delayed | Not built. A policer or a fair queue delays no idle peer, so wrong answers would return on such links |
| Take a link that was once wide to have room while some peer's datagrams are prompt | The commit "Take a prompt peer for proof that the downlink has room". After a link had narrowed, it lapsed in 2 draws of 40. Junk still prolonged the refusal in all 24 |
| Count a full link only while a request is open | It lapsed in 5 draws of 20 at 600 and 900 kbit/s, where the relay brought the first blocks |

The simulator's judge excuses only what it sees on the network: honest peers' answers, and twice the time for which the node's link was in use. It no longer excuses a refusal for any peer's chunks.

## What is left

In the one draw that was traced, no connection delivered anything in order for many seconds, and no delay was measured either. Such a node [hardly catches up at all](B380-upkeep-on-a-slow-downlink.md).

## Tests

`steady.TestARefusalLastsWhileHonestPeersFillAThinDownlink` is the bound, from 100 kbit/s. `TestARefusalLastsOnAVeryThinDownlinkToo` shows the rest, and may fail.
`fetch.TestARefusalLastsOnALinkThatWasWideAndIsNowThin` guards the proof of room, `liveness.TestAThinDownlinkProlongsARefusalOnlyWhileItIsFullAndForABoundedTime` has the limits, and `check.TestStories` eight doctored records.

## Cost

A thin node refuses at times when it used to answer from an old head. On a link that shows room, an honest peer that needs over 10 s for a block counts as withholding, as P25 says: nothing tells it from one that sends junk.
