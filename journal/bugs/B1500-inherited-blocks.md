# B1500. Nodes are over 3 s late after a standby inherits a second's worth of full blocks

**Fixed.** A signer makes segments of any recent block that it hands over, also of a streamed one.

Kind: behind. Promise: 5: P42.

The nodes recover by themselves, and give no wrong answer meanwhile.

## How it showed

`K45`. It had been seen in simulation ([last-modes.md](../last-modes.md#what-is-left)), and a developer (a model) wrote the test. It is the scenario of [B1324](B1324-torn-block.md), with a signer that goes on while it has no publisher.
The standby is then handed seven blocks of 700 KiB without their segments.

## Cause

Such blocks cannot travel by the relay, since only the signer can sign segments. Every node fetches them by hash, and at first only the standby has them.

## Fix

The fix of B1324 took the worst lag from 6.0 s to 3.6 (seed 1, simulated). The scenario's limit is 2.5 s.
Every block now has [an encrypted run](../sending-ahead.md) that any signer can make, and nodes take that in place of the run which the header names. The worst lag is then 1.2 to 1.3 s on seeds 1 to 4.
A program that submits a new block without segments, as a signer of `28fb20fa` does, still has it fetched hop by hop.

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

`steady.TestNodesKeepUpWhenAStandbyInheritsWholeBlocks` must meet the scenario's limit with such a signer. With one that hands blocks over whole it must stay within 6 s, as before.
`steady.TestNoBlockIsHeldUpWhenAGroupLosesItsLeaderAndThenTheNext` has a group, with whole and with streamed blocks.

## Cost

At a failover, a streamed block that was half sent travels again.
