# B1342. On starved processors a group elected one leader after another, and confirmed next to nothing

**Partly open.** At three times the starvation that the fix copes with, next to nothing is confirmed.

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

## Tests

`TestBlocksAreConfirmedThoughEveryAnswerComesAfterTheTimeout` was seen to fail without the fix. `TestTheTimeoutGrowsOnlyWhileLeadersAreLostAtOnce` holds the rule.
`TestBugAGroupOnOneThreadBesideThirtySpinningGoroutinesConfirmsBlocks` shows what is left, and is expected to fail.

## Cost

For up to two minutes after such a spell, a failover can take up to 5 s longer. Members whose every goroutine waits about half a second for a processor, as in the last row, still confirmed next to nothing within a minute.
