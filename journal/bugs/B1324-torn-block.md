# B1324. Most nodes are seconds late after a block whose segments do not come

**Open.** The nodes recover by themselves, and give no wrong answer meanwhile.

## How it showed

Report `stalls/01`, and `K45`. Found by a tester (a model), in the simulator. Among 24 nodes on 400 Mbit/s, with eight blocks of 700 KiB a second, the publisher dies with a block half sent, and a standby builds on that block.
Most nodes were then 4 to 7 s late, on five seeds of five. If it dies 8 ms later, none is. That breaks P42.

`K45` is the same symptom after eight full blocks that have no segments at all, such as those that a new leader inherits: nearly all of 100 nodes were 6 s or more late ([last-modes.md](../last-modes.md#what-is-left)).

## Cause

It is only partly traced. With seed 1, 22 nodes are late. One block holds them up while the relay goes on delivering its successors: at p99 a block is complete after 158 ms, and answerable after 4,113.

By reading, nobody publishes the rest of the torn block, so it must be fetched by hash, and at first only the standby has it. The fetcher leaves it to the relay until no chunk has come for `stallTimeout`, which is 2 s, counted anew when the header arrives.
`window.skipped` cuts that wait short only for a block of which nothing came. Peers that announce later headers are taken to have the block, and are rested when they refuse it.

## Fix

None yet. The tester widened `skipped` to blocks that have partly come, and that alone did not cure it. The next thing to try is for a new publisher to publish the segments of what it inherits, where it has them.

## Tests

`steady.TestNodesKeepUpWhenThePublisherDiesWithABlockHalfSent` runs `scenarios/stalls/torn-block.yaml`, and is expected to fail. Its first seed has a lag of 4,675 ms, against a limit of 2,500. Blocks with no segments at all have no test of their own.

## Cost

None.
