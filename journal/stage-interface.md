# One interface for the stages

**The problem.** [Splitting the stages](structure.md) gave each piece of state a package, but the top package still knew them all from inside. `work` made 25 calls in an order that only its comments explained, and `status.go` read some 40 getters.
`recovery.New` took 15 arguments. Three rules of liveness were expressions in `status.go`, and the rule for stale answers was in `view`. A submitted block made four calls, and could be told to start again.

## Options

| | For | Against |
|---|---|---|
| `Execute` and `Unwind` over ranges of blocks, as in reth | familiar | still describes none of ours: a block is applied while it is saved, and headers are linked from the top down |
| Messages between stages, in place of calls | no stage holds another | most calls are questions, and an answer that arrives a turn later is stale |
| One struct with every stage in it, given to all | the shortest constructors | any stage could call any other |
| **An interface for what the loop needs, and one struct of the passive parts** | the loop knows no stage, and a constructor lists just the stages that it calls | the order of the list still matters |

Only the last was built. What we had missed is that the stages differ in their work, and not in how they are driven. Each starts what it can, adds to the progress, adds to the status, and says whether the start is over.

| | Before | After |
|---|---|---|
| Calls in `work` | 25 | a loop over 8 stages, and the commit |
| Most arguments of a stage's constructor | 15 | 6 |
| Packages with a rule of liveness | 3 | 1, whose `rule.go` lists the seven reasons to refuse |
| Calls into the stages for a submitted block | 4, and then `FateOf` | `Submit`, and then its receipt |
| Lines in the top package | 1,025 | 697 |

## What it did not gain

It saved no lines: the status moved into the stages that own it, and `liveness` gained two interfaces. The aim was under 10,000 lines of source in all, and there are 12,800, from 13,885.
We looked for more, and left these, none of which was tried:

- Folding could replace the eviction of distant final headers, some 60 lines. Reading them back must stay, or a start would read all of history.
- The view could read every removed header from disk, some 40 lines. It could then not tell a block that finality has discarded from an unknown one.
- `Head`'s former chain and the high-water mark both keep a head from falling. But the first also decides what listeners hear after a rebuild.

The rest is features: speculation, early validation, spilled replay, scans, skips and repair.

## The order

Recovery used to step twice, before the applier and after. It now steps once, after, which is safe as the applier does nothing without a state. A salvage now waits until the start is over, where it used to be the last call.
The stages' tests passed unchanged but for constructors. We did not compare traces of events, as we did for the split.

## Cost

`BenchmarkTip` and `BenchmarkCatchUp` were run five times each, alternately with 59c51928, on a machine so busy that runs of one build differ twofold. These are the medians and ranges in µs a block, for this change together with [folding](folded-headers.md) and that day's changes to the stores:

| | Before | After |
|---|---|---|
| The tip, finality 900 behind | 302 (154 to 397) | 345 (236 to 525) |
| The same, with a reorg at each block | 962 (446 to 1,052) | 852 (795 to 1,323) |
| The tip, 18,000 behind | 266 (141 to 356) | 237 (194 to 335) |
| The same, with a reorg at each block | 1,075 (897 to 2,032) | 1,321 (838 to 1,886) |
| Catching up | 12.7 (11.2 to 15.2) | 15.4 (8.9 to 17.8) |

That shows no difference, and would hide one of a fifth. Allocations are the same: 192 for a block, 428 with a reorg, and 15 in catch-up. In one profile of each, `work` took 26 µs a block before and 21 after, without the test's own timers.
