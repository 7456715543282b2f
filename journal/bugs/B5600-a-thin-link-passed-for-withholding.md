# B5600. On a thin link a node answered from a branch that the chain had left, though no peer withheld

**Partly open.** On a downlink of about 150 kbit/s or less, a node that fetches large blocks of a heavier chain can answer from its old head meanwhile.

Kind: data. Promise: 3: P25.

## How it showed

It is `t-rec/05`, found by a model, as a tester, on real processes. Ten blocks were replaced by eleven of 900 KB, and honest peers kept the node's downlink full.
Whenever 10 s passed between two whole blocks, the node turned `live` on the old branch. At 0.6 Mbit/s it answered 82 of 178 queries so, and at 1.2 Mbit/s 65.

## Cause

Only a verified body or diff renewed the refusal, and a block cannot be verified until it is whole. [B3080](B3080-hung-disk-lets-the-refusal-lapse.md) had excused the node's disk and processor, but not its link.

## Fix

The fetcher and the relay report the bytes of blocks that are not whole yet. The time in which those of an awaited chain come, at 1 KiB a second or more, is given back to the 10 s, up to three minutes between two verified blocks.
Such bytes give back only time that has passed, however many peers send them, and never begin a refusal or bring one back. The script now has no wrong answer in 178 at 0.6 Mbit/s, and none in 179 at 1.2.

| Considered | Outcome |
|---|---|
| Stop the time only while the downlink is full | Not built. The transport takes peers with thin uplinks for a full downlink, and an honest peer that is slow does not withhold either |
| Count only the answers for the awaited chain | In simulation the node still answered for 6 s at 0.6 Mbit/s. Chunks had filled its link, and then a block of the old branch that it had asked for. So chunks of the awaited chain count too, and on a full downlink any block that was asked for |
| A least pace of 8 KiB a second | At 100 kbit/s it lapsed in 15 draws of 16, and at 150 in 8. With 1 KiB those are 5 and 2 of 10 |

The simulator's checker excuses the same time, by the bytes that it sees on the network: any chunks, and what honest peers send while they owe blocks. A hostile peer's answer excuses nothing there. The outside check is unchanged.

## What is left

From 250 kbit/s up, no simulated draw lapsed. Below that some do, mostly without UDP. That was not traced; probably TCP delivers nothing in order for 10 s after a loss. A block that needs over three minutes also ends the refusal.

## Tests

`steady.TestARefusalLastsWhileHonestPeersFillAThinDownlink` fails without the fix, and is the bound. `TestARefusalLastsOnAVeryThinDownlinkToo` shows the rest, and may fail.
`liveness.TestBytesOfABlockProlongARefusalOnlyWhileTheyComeAndForABoundedTime` has the rule and its limits, and `check.TestStories` five doctored records.

## Cost

A node cannot tell junk from a slow answer until it ends. So if a signed, heavier chain is withheld by everyone, a peer that keeps sending junk for it can make the refusal last 190 s, not 10. That is [B5608](B5608-junk-prolongs-a-refusal.md). A thin node refuses at times when it used to answer from an old head.
