# B1324. Most nodes were seconds late after the publisher died with a block half sent

## How it showed

Report `stalls/01`. Found by a tester (a model), in the simulator. Among 24 nodes on 400 Mbit/s, with eight blocks of 700 KiB a second, the publisher dies with a block half sent, and a standby builds on that block.
Most nodes were then 4 to 7 s late, on five seeds of five. If it dies 8 ms later, none is. That breaks P42.

## Cause

A trace of seed 1 showed two waits, one after the other.

- Every node held 12 to 14 of the 32 chunks of the last segment, and no more existed. The relay kept the block from being fetched for 2 s after its last chunk, though later blocks were coming whole. A stray chunk, pulled from a neighbour a second later, began that wait again.
  Meanwhile the node told its peers that it was at the tip, so they asked it for the block.
- The dead publisher's last word was that it was at the tip, and it had the widest uplink. Nodes asked it, and lost a second or more, though the transport had long found that it had gone silent.

The tester had removed the first wait alone, which is why that seemed no cure.

## Fix

- An overdue block is fetched as well once none of it has come for half a second, and a later block has begun and ended since its last chunk (`window.skipped`). Parents send the oldest chunks first, so that shows that they have no more.
  It does not apply on a full downlink, and the wait grows with jitter and with the queue at a shared link. The relay goes on collecting the block.
- The fetcher takes a peer that has gone silent as one that may well not have the block. It is still asked if there is no better one.

With seed 1 the worst lag, which includes the 0.9 s for which there is no signer, fell from 5.5 s to 3.4, and the p99 from 4.1 s to 1.8. With only the first rule the p99 was 2.2 s, and the scenario missed its limit. All of this is simulated.

The standby's node now [finishes the segment itself](../sending-ahead.md#the-failover), which takes that worst lag to 1.2 s. Whole blocks that a standby inherits are [B1500](B1500-inherited-blocks.md).

## Tests

`steady.TestNodesKeepUpWhenThePublisherDiesWithABlockHalfSent` runs the scenario on five seeds, and was seen to fail without the fix. `relay.TestATornBlockIsFetchedOnceALaterOneHasOvertakenIt` has the first rule and its bounds.

## Cost

A block whose last chunks were only slow may come twice.
