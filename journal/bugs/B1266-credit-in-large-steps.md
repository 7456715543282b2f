# B1266. A slow TCP peer that gives credit in large steps is dropped

**Open.** A peer that takes enough is cut off if its credit comes more than two minutes apart.

## How it showed

It is the rest of `B521` of [the known ways to fail](../fates.md), and had been seen on real processes by the tester of [that fix](B521-slow-tcp-cut-off.md#review). A developer (a model) wrote the test.

A peer takes 64 KiB in every 50 s, and gives credit for 192 KiB at a time. The write of its answer fails after two minutes. P83 says that no peer is dropped if it takes 64 KiB a minute.

## Cause

Each 64 KiB has a minute, and what earlier pieces left unused, but never more than two minutes in all (`maxTCPStall`).

## Fix

None has been tried. A longer limit would pass the test, but a peer that takes nothing would then hold its answer's memory for that much longer.

## Tests

`p2p.TestASlowTCPPeerThatGivesCreditInLargeStepsIsKept` fails. `TestASlowTCPPeerThatGivesCreditInSmallStepsIsKept`, with 128 KiB, passes. Both run the sender on a pipe and a false clock.
