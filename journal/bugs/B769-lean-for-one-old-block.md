# B769. A node without UDP left a working relay for one slow block of its start, and stayed seconds behind

## How it showed

Found by `far-streams-large`, when the fixes of [B766](B766-tiers-before-age.md) to [B768](B768-leaving-in-mid-run.md) drew its run anew. All figures here are simulated.

The relay brought every new block to a node with only TCP, which lacked three from before it had subscribed. It turned lean a second before the last of them came, and was then 2 to 8 s behind for the rest of the run.

## Cause

[B780](B780-lean-over-far-streams.md) let such a node wait for 5 s of lateness. A far stream can need longer than that for one large block, and a node that has turned lean seldom returns.

## Fix

While it has most of the blocks above its head, it waits until it is 15 s late, as other nodes do for a relay that is delivering (`onlyAwaitsOldBlocks` in `fetch/streams.go`).

## Tests

`TestANodeWithoutUDPStaysInAWorkingRelayWhileOneOldBlockIsSlowToCome` in `fetch`. In four takes the worst lag of `far-streams-large` was 0.5 to 7.6 s and is 0.5, and that of `no-udp-heavy` was 1.5 to 1.9 s and is 0.4 to 1.1.

## Cost

If the chunks are what keeps that block from coming, the node is 15 s behind before it leaves, and not 8.

## Review

A tester who did not write it ran only simulations. Its test fails at `760e53eb`, and no existing test was changed.

By reading, the wait is now bounded by the lateness of the moment, and no longer by a budget that runs out, so it can last while a node stays under 15 s late. No run showed a lasting hold by that.
Six nodes with only TCP, on 1.8 times the chain's rate, stayed within 2 s before and after, from 30 s on, with 16 dripping liars or without. Counting their start among those liars, the worst lag was 13 and 30 s with two seeds, against 19 and 22.

**Near liars can keep such a node behind, as they could before.** In `far-streams-large` with 400 blocks, and ten wide nodes for its 24, ten liars in the victims' own region dripped at 2 Mbit/s (one run each, judged from 30 s on).
Two of the five nodes failed, by up to 11.5 s, and one was never within 3.2 s in the last 48 s. At `760e53eb` four failed, by up to 12.3 s, and one was never within 5.9 s. With liars that only skimped, none was over 2.4 s behind. That is left of [B41](B41-no-udp.md).
