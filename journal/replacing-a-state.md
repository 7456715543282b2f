# Replacing a state

This replaces [emptying a state on a named proof](emptying-a-state.md), and extends [fetching beside a kept state](fetching-beside-a-kept-state.md) to replays.

## The problem

The stages emptied a state on any of seven grounds, and two more places did so without one: opening a state whose manifests cannot be read, and `tessel db check --repair`. A replay also deleted a salvage when the disk grew short, and a signer emptied its own state.
Each ground was argued to lose nothing. Four of those arguments had been found wrong ([B1850](bugs/B1850-state-emptied-for-unread-blocks.md) to B1852, and [B1856](bugs/B1856-losing-branch-without-history.md)). Where none could be made, the node waited instead ([B1980](bugs/B1980-replaced-head-waits-for-finality.md)).

## The rule

No state is deleted before its replacement's root is checked. The reason why a state cannot go on is now only a line in the log, so a wrong one costs time and no data.
A download, or a replay that is still below the old state, is no state yet: it may be emptied and begun again.

## The options

None was measured for speed. They differ in what a start must know.

| Option | Result |
|---|---|
| Reconcile the old state with a peer's, by the hashes of subtrees | It needs a peer, so it saves no only copy. By calculation it fetches as much as a replay after a day away, and half as much after a week of full blocks. Not built |
| Replay in `incoming/` | A start takes any head there for finished, and so would a release. Block 1 would replace the state |
| Move the old state away, and replay in its place | The decision would be saved, so going back needs a rule for each reason, and a swap that keeps the replay's progress. A signer does this, since it has one store and no search |
| Leave the old state where it is, and replay in `replay/` | Chosen. A start opens the old state and searches as always, so going back needs no code. If the search ends as before, it finds the replay where that was. No format changes |

The swap is one rename, of `replay/` to `incoming/`. From there it is the end of a download, which a start does again if it was cut short.
Two faults cannot be found again by a start: one that only `tessel db check` has seen, and an import under a checkpoint that was taken back. An empty file, `unfit`, records those. `tessel db reset` writes it first, so that a half-deleted state is never opened.

## When a replay counts

A download counts when its root is checked, as before. A replay checks a root at every block, so it needs a rule:

- It has applied the old state's own block. It then holds all that the old one did.
- Or it has applied a *final* block at least as high. A longer branch is not enough: the first attempt at B1980 lost a state to a branch that later lost. The node answers from such a replay, and keeps the old state until finality decides.
- If not even the old height can be read, it has caught up, by a proof of freshness. The saved record of checked roots will not do: it may be lost too, and then rises with the replay itself.

The swap closes and opens the store, and the blocks that scans hold go over to the new one. At first it waited for scans instead, which any regular scanner made for ever ([B3241](bugs/B3241-scans-keep-a-replaced-state.md)).

## Room

The node takes a replacement to be as large as the old state's files, less what it has already. If that does not fit, or [the disk runs short later](bugs/B3244-replacement-outgrows-its-room.md), it waits, and looks again every 10 s. A sound state that was to be skipped stays in use meanwhile.
This costs something: an archive on a disk that is over half full used to replay by itself after losing its history with finality stalled, and now needs `tessel db reset` or a certificate.

## Wrong guesses

- That the archive's reading of all its blocks could go, since the old state is now kept. Without it, a node with one bad block that no peer has began a replay that could not end, where a download would have. Four tests showed that, and it stays. So `recovery` did not shrink as was hoped: it lost a verdict and package `discard`, and gained the swap, the wait for room and the losing blocks.
- That a download at the top can always be emptied. One that finality has overtaken is what a `--checkpoint` finishes at once, so it is kept if there is room.
- That only finality brings an old state back. Its headers may return first, and then allow a download where the replay finds no blocks.

## What else deletes

| Place | Now |
|---|---|
| A migration | It already checked the new state before it removed the old files, and keeps those of a damaged one |
| A salvage | It gives up only what fails its checksums, and only once the first lost part has come |
| A signer | It keeps the old files in `kept/` until the new state is as high, and tries them again at an opening that finds the new one empty. It does not check for room first: a full disk fails it with an error that names `kept/` |

## Tests

`TestNoMishapCostsAStateBeforeAnotherIsCheckedAtAnyPowerCut` generates 72 cases: three kinds of node, six of damage, a branch that wins or loses, and finality that stalls or has passed. It checks the disk at every durable write, and recovers from about six of those cuts in each case.
The rest of `replacement_test.go` holds the swap, the restart, the room and the reset.
