# B1343. A new group took the word of its node's first peer, which a lone signer does not

## How it showed

A developer (a model) ran the lone signer's tests on a group's leader too. Three differences were not by design:

1. A new group built on its node's head as soon as that had a peer, if the node did not report `settling`. It could so sign rivals of an earlier signer's blocks.
2. A leader did not save its state after it had carried on from its node's blocks. After a crash and pruning it had to fetch the whole state.
3. If its context ended amid a try, `Lead` did not say why the member could not build.

## Cause

`Open` and `takeOver` each have their own steps, and only the first had these tests.

## Fix

A group that has signed nothing listens for 5 s, as a lone signer does. The leader saves its state. `Lead` returns the reason of its last whole try.

## Tests

`withRig` runs each of its tests both ways. `TestANewSignerDoesNotTakeTheWordOfTheFirstPeer`, `TestASequencerCarriesOnAfterACrashThoughItsNodeHasPruned` and `TestAJournalOfAnotherBranchDoesNotStandInForANodesHeaders` were seen to fail in a group.

## Cost

A new group's first block comes no sooner than 5 s after its leader has seen a peer, unless it has `AllowIsolated`.
