# B969. Ancestors of a saved block pass for new, if they are dated ahead

**Open.** It takes a wrong clock, the node's or the sequencer's.

## How it showed

Found by a tester who reviewed [B940](B940-saved-head-dated-ahead.md), on real processes, in 2 runs of 2. Six blocks were dated 120 s ahead. A node saved the first and the sixth, and was stopped. The chain went on by 100 blocks, which became final.
The node was started with one peer, which was cut off at the fifth. It went live, passed `/readyz`, and answered at the sixth block, which it had had before, with `stale: false` under `maxAgeMs: 1000`. Promise 3 wants a head that was signed after the start.
With right dates it stayed `syncing`, and so it did if it had saved all six.

## Cause

`liveness.blocksBefore` follows each saved header down only as far as the tree has its parents. Those that come later are older still, but are judged by their dates, and one of them ends the wait.

## Fix

None has been tried. A head could count as old if a header from before the start descends from it. A detached header that nobody links must not hold a node back for good.

## Tests

`TestBugAncestorsOfASavedBlockThatAreDatedAheadPassForNew` is expected to fail. `TestRightlyDatedBlocksFromBeforeAStartAreNotNew` is its control.

## Cost

None.
