# B940. A start takes its own saved head for a new block, if that is dated ahead

**Open.** The node is then live at an old head, with no peer and without `--allow-stale-start`.

## How it showed

Found by a tester, on real processes, in 2 runs of 2 (the outside check's `dated-ahead`). One block was dated 120 s ahead, and a node was killed at it. The chain went on by 100 blocks, which became final.
The node was started again where it could reach no peer. It was live at once, passed `/readyz`, and answered with the old value and `stale: false`, even under `maxAgeMs: 1000`. With a rightly dated block it stayed `syncing`.

Promise 3 wants a head that was signed after the start. A node whose own clock is behind should do the same, but that was not run.

## Cause

`liveness.headIsSinceStart` only compares the head's date with the clock. A block that was on disk at the start is old whatever its date, but the node uses that only after a loss (`liveness/clock.go`).

## Fix

None has been tried. A head that does not beat the best header which was saved before the start, unless that is ruled out, should not count as new.
Old blocks that are dated ahead and come from a peer cannot be told from new ones.

## Tests

`TestBugAStartTakesASavedHeadThatIsDatedAheadForANewBlock` is expected to fail. `TestAStartDoesNotTakeItsSavedHeadForANewBlock` is its control.
The stages' test node sets its clock back to the epoch at each start, so other tests may rest on this bug.

## Cost

None.
