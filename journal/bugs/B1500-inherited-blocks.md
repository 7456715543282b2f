# B1500. Nodes are over 3 s late after a standby inherits a second's worth of full blocks

**Open.** Nodes are over 3 s late after a standby inherits a second's worth of full blocks.

Kind: behind. Promise: 5: P42.

The nodes recover by themselves, and give no wrong answer meanwhile.

## How it showed

`K45`. It had been seen in simulation ([last-modes.md](../last-modes.md#what-is-left)), and a developer (a model) wrote the test. It is the scenario of [B1324](B1324-torn-block.md), with a signer that goes on while it has no publisher.
The standby is then handed seven blocks of 700 KiB without their segments.

## Cause

Such blocks cannot travel by the relay, since only the signer can sign segments. Every node fetches them by hash, and at first only the standby has them.

## Fix

The fix of B1324 took the worst lag from 6.0 s to 3.6, and the p99 from 4.6 s to 2.9 (seed 1, simulated). The scenario's limit is 2.5 s.
A group's new leader already signs the segments again where it can. It cannot for a block that was streamed, whose cuts it does not know.

## Attempts at `96fdad9a`

In a trace the blocks were 0.9 s old when the standby got them. A node had their headers 0.4 s later, and was then refused six times. It had the first block after another 1.1 s, and the last after 2.
Three rules were tried, and dropped, since none comes near 2.5 s. These are simulated, on seeds 1 to 4.

| | Worst lag, s |
|---|---|
| As it is | 3.7, 3.7, 3.2, 3.4 |
| A request waits at a peer that is itself fetching the block | 4.0, 3.7, 3.7, 3.8 |
| A node that is over three blocks behind stops claiming the tip, even while it waits for the relay | 3.5, 3.9, 3.7, 4.4 |
| A block of which no chunk has come is fetched once it is 0.5 s overdue | 3.5, 3.7, 3.4, 3.2 |

## Tests

`steady.TestNodesKeepUpWhenAStandbyInheritsWholeBlocks` may miss the scenario's limit, and must stay within 6 s.

## Cost

None.
