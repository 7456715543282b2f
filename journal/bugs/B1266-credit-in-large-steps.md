# B1266. A slow TCP peer that gave credit in large steps was dropped

## How it showed

It is the rest of `B521` of [the known ways to fail](../fates.md), and had been seen on real processes by the tester of [that fix](B521-slow-tcp-cut-off.md#review). A developer (a model) wrote the test.

A peer takes 64 KiB in every 50 s, and gives credit for 192 KiB at a time. The write of its answer fails after two minutes. P83 says that no peer is dropped if it takes 64 KiB a minute.

## Cause

Each 64 KiB has a minute, and what earlier pieces left unused, but never more than two minutes in all (`maxTCPStall`).

## Fix

A stream's writes may save up 16 minutes, which is the time that P83 gives a peer for a full answer anyway. A peer that falls silent is still dropped after half a minute, and one whose socket takes nothing after two.

## Tests

`p2p.TestASlowTCPPeerThatGivesCreditInLargeStepsIsKept`, with steps of up to 1 MiB. Its first case was seen to fail without the fix. It runs the sender on a pipe and a false clock.
`TestOverTCPAPieceHasTheTimeThatOthersLeftUnused` had demanded the limit of two minutes, and now demands the new one.

## Cost

A peer that has been reading, and then stops but goes on talking, holds its answer for up to 16 minutes, where it held it for two.
