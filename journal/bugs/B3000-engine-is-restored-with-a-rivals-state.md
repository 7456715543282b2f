# B3000. An engine was restored to one block with a rival's state

**Fixed.** Every replay must end at the block that it set out for, and a state is given to an engine only if it is that block's.

## How it showed

Found by a tester (a model), in a storm on real processes, and then in two runs of two. A member started on an emptied group directory, and its node had a reorg while the member replayed blocks from it.
`Engine.Restore` got the header of one block and the state of its sibling. That block had lost, so the engine was restored again within 0.2 s, and nothing wrong was signed. Had its branch won again, the member might have led with that state.

## Cause

The node's chain was checked once, and its blocks were then fetched by height. Nothing compared the last with the route's end, and the state for the engine was taken by height too.
A lone signer's `Open` could likewise end on a head that it had not judged, and an engine's replay on another block than the signer's.

## Fix

A route names its last block. The replays of the state and of the engine fail with `ErrNodeBehind` unless they end there, and are tried again. The view for `Restore` is checked as well.

## Tests

`TestAnEngineIsNotRestoredWithTheStateOfARivalThatWinsDuringAReplay` and `TestALoneSignerFailsIfAReorgLeadsItsStateOrItsEngineToAnotherBlock` were seen to fail without the fix.

## Cost

A lone signer's `Open` must be tried again if a reorg replaces its node's head meanwhile.
