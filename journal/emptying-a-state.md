# Emptying a state

**Replaced** by [replacing a state](replacing-a-state.md), which takes the second option below.

## The problem

The state can be built again from blocks, so the stages treated emptying it as the answer to anything unexpected. Nine places called `Reset`. One was reached when *no* damage had been found, and another when a repair had failed.
But a pruned node needs peers and hours to get a state back, and a moved chain's first node may hold the only copy. The state is also a witness of finality, since it forgets only final blocks.
[B1123](bugs/B1123-rival-empties-a-sound-state.md) destroyed that witness and then followed a fork below it. [B1126](bugs/B1126-state-emptied-on-an-inference.md) lists the other cases.

## The options

| Option | Why not, or why |
|---|---|
| Mend each place | The default would stay, and the next unforeseen error would cost a state again |
| Never delete: always build the new state beside the old | It needs room for two. A node whose disk is over half full would stop at every start, where it now recovers. A skip does this already, as its old state is sound and usable. So does [a state that only waits for finality](fetching-beside-a-kept-state.md) |
| One function, which needs a proof | Chosen |

None of these was measured. The choice is about what happens in cases that nobody has thought of.

## The design

Package `discard` has the only call of `Reset` in the stages, and a test holds that. Its argument is a `Proof`, of which there are seven kinds, each with a constructor that names the fact. A proof is an error, so the applier or a snapshot can hand one to recovery.
Any other failure of a state that shows no damage stops the node, with the files as they were.

A proof about a state that is also damaged is not believed, as the damage may have caused it. That state is repaired first.
A reader's report of damage is not believed either, unless the state itself has recorded it: the reader may have been reading a state that has been repaired since.

## Where a state still goes before another is checked

Each way was tried against the promises. That found [B1850](bugs/B1850-state-emptied-for-unread-blocks.md), [B1851](bugs/B1851-state-emptied-for-missing-headers.md) and [B1852](bugs/B1852-stranded-state-emptied.md). These are left.

| Case | Why it breaks no promise | Test |
|---|---|---|
| An archive has lost its history, and finality stalls | It has just read every block against its header, so it holds a checked copy of all that it empties, as after a download (P13, P79). Only a replay makes the history again. No saved height falls (P9), and it needs no peer (P18) | `TestAnArchiveThatEmptiesItsStateNeedsNoPeerAndTakesNothingBackAtAnyPowerCut` |
| A node without a checkpoint must replay for a lost value | It keeps the salvage aside, as P71 says, until the disk is short of room | `TestACheckpointFinishesARepairFromWhatAReplayHasKept` |
| A node with a checkpoint has a damaged state whose next blocks it has pruned | It would replace a sound one whole too, so the damage costs nothing more | `TestWithACheckpointDamageAddsNothingToTheCostOfAStateWhoseNextBlocksArePruned` |
| No peer sends the blocks that an unfinished snapshot needs | It was never reported as saved or answered from. Its chunks are of no use without those blocks, and to wait for them would break promise 5 | `TestASnapshotThatWasStoppedForTooLongIsBegunAgain`, `TestAnOutageDoesNotCostASnapshot` |

A block that goes bad during an archive's replay needs a peer, as any fault in an only copy does. Replaying beside the old state would close that window. It was not tried: a start takes any state in `incoming/` that has a head for a finished one, so it needs a change of format.

## What it leaves out

Opening a state whose every manifest is unreadable still empties it, in package `storage`. `tessel db check --repair` empties one whose root is not its block's.
The type cannot make a caller's claim true. It only makes the caller say which claim it is making, and puts that in the log.
