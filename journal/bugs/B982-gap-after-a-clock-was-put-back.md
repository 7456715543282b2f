# B982. A block in a gap passes for new, if the sequencer's clock was put back after it

## How it showed

Found by a tester who reviewed B981, on real processes, in 4 runs of 4. Five blocks were dated 30 s ahead (10 s in one run). The sequencer's clock was then put right, and it signed a sixth.
A node saved the first and the sixth, and was stopped. The chain went on by 100 blocks, which became final. The node was started with one peer, which was cut off at the fourth.

It went live, passed `/readyz`, and answered with an old value and `stale: false` under `maxAgeMs: 1000`. Promise 3 wants a head that was signed after the start.

| Otherwise the same | The node |
|---|---|
| before the fix of B981 | stayed `syncing` (4 runs) |
| all six dated 30 s ahead, or all rightly | stayed `syncing` (one run each) |
| the five dated 120 s ahead, beyond `--max-head-age` | stayed `syncing` (one run) |
| the peer had the fifth too | stayed `syncing` (one run) |

## Cause

`mayFillGap` in `liveness/clock.go` takes a block that is dated later than the saved header for no ancestor of it, unless it is more than `--max-head-age` ahead of the clock.
But dates need not rise along a chain. They can fall when a clock that was ahead is put right.

## Fix

The attempt at [B981](B981-unlinked-header-and-skew.md), which caused this, was undone. The case above then stayed `syncing` on real processes (one run). All of B981 is back, which gives no wrong answer.

## Tests

`TestBugABlockInAGapPassesForNewIfTheSequencersClockWasPutBack` failed with that attempt. `TestABlockInAGapIsOldIfTheSavedHeaderIsDatedLater` is its control.

## Cost

None.
