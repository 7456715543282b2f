# B1342. On starved processors a group elected one leader after another, and confirmed next to nothing

**Partly open.** On processors that are badly starved, a group confirms next to nothing.

Kind: stop. Promise: P91.

At three times the starvation that the fix copes with, next to nothing is confirmed.

## How it showed

It is the rest of `K66`. A developer (a model) ran three members in one process, on one thread beside goroutines that spin, and counted the blocks that were confirmed in a minute (P91). Each figure is of one run on a busy machine.

| Spinning goroutines | Before: blocks, terms | After |
|---|---|---|
| 5 | 220, 2 | 226, 2 |
| 10 | 13, 35 | 96, 10 |
| 30 | 0, 14 | 1, 13 |

## Cause

Every answer came later than `Config.Timeout`. Elections had learnt to wait ([B1008](B1008-slow-disk-elects-nobody.md)), but the winner's lease had not.

## Fix

From the third leader running that is lost within ten timeouts, each doubles the timeout, up to 16 times. Each 30 s under one leader halves it. Handovers do not count.
Raft's lease cannot be changed while it runs. So a leader's transport gives it a refusal in place of an answer that may still come in time, which counts as contact and acknowledges nothing.

To stretch it after any late answer was rejected, since one pause would slow the next failover. A long fixed lease would need as long a timeout for elections, by the library's own check.

These were tried for the last row, in one run of 30 s each on a busy machine. None was kept.

| Attempt | Blocks |
|---|---|
| The lease stretched 64 times from the start, which bounds what faster doubling could gain | 1 |
| The same, with each refusal given at once | 0 |
| `Config.Timeout` of 10 s | 27 |
| The same, with the [check of the members' files](B1350-unheard-members-count-as-agreeing.md) that a sequencer asks for | 10 |

Stretching fails because the goroutine that hands Raft the refusal is starved too, for longer than the lease. A long fixed timeout makes every failover that slow.
In the last run no member's report arrived in time either, and without those a real sequencer begins no term. So a fix needs a Raft whose lease can change, and limits on calls that grow with it.

A second attempt used a copy of Raft whose lease can be set while it runs. Each figure is a run of 30 s on a busy machine, and the test asks for 10 blocks.

| Attempt | Blocks |
|---|---|
| The present code, with [its shorter commit](../commit-in-one-round-trip.md) | 0, 0 |
| The lease follows the doublings | 0, 0 |
| A member that waits a quarter of a timeout for its own processor takes all doublings at once; Raft as it is | 0, 0, 0 |
| The same, and the lease follows | 12, 8, 14 |
| The lease has all doublings from the first election | 22, 20 |

So it takes both a fork of Raft and a member that measures its own starvation, and even that misses in one run of three. It was not kept, since a real sequencer's calls would still time out.

## Tests

`TestBlocksAreConfirmedThoughEveryAnswerComesAfterTheTimeout` was seen to fail without the fix. `TestTheTimeoutGrowsOnlyWhileLeadersAreLostAtOnce` holds the rule.
`TestAGroupOnOneThreadBesideThirtySpinningGoroutinesConfirmsBlocks` shows what is left, and is expected to fail.

## Cost

For up to two minutes after such a spell, a failover can take up to 5 s longer. Members whose every goroutine waits about half a second for a processor, as in the last row, still confirmed next to nothing within a minute.
