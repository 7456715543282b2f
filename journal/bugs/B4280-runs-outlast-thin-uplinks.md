# B4280. Where all uplinks are thin, each run of large blocks leaves the whole network behind

**Open.** If a run of large blocks takes every node's uplink 8 s, nodes fall about 13 s behind, some twice that, and refuse queries, and then recover. Size the uplinks for the runs, and not for the mean.

Kind: behind. Promise: 5: P42.

## How it showed

In world 9930022 no node was live at the end. A developer (a model) traced it in the simulator, at `519090a1`.

## Cause

Six blocks of 232 KB come every 24 s, and nearly every uplink has 1.3 Mbit/s. One copy of a run takes those 8.3 s, and par's p99 is 6.8 s.

No node is stuck: the world ends 13 s into a run. With 8 s more, all but 17 of the 125 were live again. Over eight runs, four traced nodes went live again after each, but for once.

The network is two to three times slower than par, and seems not to have recovered when the next run comes: the median lag rose from 2.5 s in the first minute to 6.1 s over three.
A node received two copies, which took three fifths of the mean uplink. Of the bytes, 61% were chunks, 8% fetched blocks, 7% other messages and 24% the transport's. The chunks alone were 1.25 copies, and the rest was not traced.

## Fix

None yet. It is the case of [B40](B40-runs-of-large-blocks.md) in which the uplinks are short, and not the downlinks.

## Tests

`steady.TestANetworkOfThinUplinksClearsEachRunOfLargeBlocksInTime` runs the world, and fails with 125 late nodes. It also bounds the lag.

## Cost

None.
