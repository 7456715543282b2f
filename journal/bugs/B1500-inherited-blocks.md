# B1500. Nodes are over 3 s late after a standby inherits a second's worth of full blocks

**Open.** The nodes recover by themselves, and give no wrong answer meanwhile.

## How it showed

`K45`. It had been seen in simulation ([last-modes.md](../last-modes.md#what-is-left)), and a developer (a model) wrote the test. It is the scenario of [B1324](B1324-torn-block.md), with a signer that goes on while it has no publisher.
The standby is then handed seven blocks of 700 KiB without their segments.

## Cause

Such blocks cannot travel by the relay, since only the signer can sign segments. Every node fetches them by hash, and at first only the standby has them.

## Fix

The fix of B1324 took the worst lag from 6.0 s to 3.6, and the p99 from 4.6 s to 2.9 (seed 1, simulated). The scenario's limit is 2.5 s.
A group's new leader already signs the segments again where it can. It cannot for a block that was streamed, whose cuts it does not know. Nothing has been tried for that.

## Tests

`steady.TestNodesKeepUpWhenAStandbyInheritsWholeBlocks` may miss the scenario's limit, and must stay within 6 s.

## Cost

None.
