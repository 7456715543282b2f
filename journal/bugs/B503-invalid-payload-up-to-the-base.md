# B503. A final block with an invalid payload, up to the base, did not halt the node

**Fixed.** A fetched state is not the base until its block's payload has passed, or the checkpoint names it. [The last section](#safety-wins) has that fix. Those before it are the earlier attempts, as they were written.

## How it showed

Found by a tester of the fixes of B410 and B412, on real processes, against P38 and P1. An archive filled its gap with an invalid block above its checkpoint, and stayed live. And a new node took the state at a certified block whose body miscounted its writes, and answered with that as its head.

## Cause

Payloads that fill a gap were checked only for a client. A snapshot reads only those that it is rolled forward with, which is none if every chunk is of one block.

## Fix

The repairer applies every rule that needs no state to a block above the checkpoint and up to the base, before it takes it out of the gaps. If one fails, the node halts. The bytes have by then been matched with the final header's hashes, so damage cannot cause that. The block stays in the gap: a start under other terms is live until it has read it again, and then halts unless the new checkpoint vouches for it. If it no longer keeps that height, it never reads it.

The base was fixed later. It is the one block that can be the head without having been applied. No query is now answered at it, under any head, until its payload has passed, unless the checkpoint vouches for it (`history/base.go`).

- A snapshot whose chunks are all of one block asks for that block's payload. It ends once that has passed or, after a second, once the next block is saved. If the chain has gone on, it waits only 10 s, and the node then seeks its next block as any other does.
- For as long as it keeps the block after the base, which an archive always does, the node goes on asking, and halts if the payload is invalid. Each start judges the saved payload by its own terms.
- While the base is its finalized block, a node offers that payload to peers, which may have nowhere else to get it.

At first such a base was also hidden from the status and from subscribers. That took back heads that had been shown, which was worse ([B841](B841-hidden-base.md)), and was undone.
Drafts in which the snapshot waited without end left nodes stuck. So the status can name an unjudged base, and `TestAnInvalidBaseIsNotReportedThoughItsPayloadIsWithheld` is expected to fail.

Two things are not bugs that a fix could remove. A payload that nobody sends cannot be judged, so a node may build on such a base, as it does on the blocks between its checkpoint and its base, which it never fetches. None of them is served whole.
And some header is the lowest that a node has. That is the checkpoint's, for which the operator vouches.

## What is left, and why

The contract asks of a base that it be final, linked to the checkpoint by verified headers, and checked against its state root. The node does all that. P1 asks more: that no block which breaks a rule be the head or be served.

A snapshot that never ends unjudged was tried. It waited for the payload without end, was rolled forward with the next block once that was final, and was begun again at a later final block if that did not come.
The marked test then passed. But on real processes, with valid blocks and an honest peer at block 190 that lacked only the payload of its finalized block, a new node was still at block 0 after 90 s. It was live only once finality moved. Without that change it was live in under 3 s.
`TestStoriesOfASkip` and three other tests failed in the same way. It was left out.

No rule can keep both P1 and P41 there. An honest peer need not have that payload: it may have begun at that block with a checkpoint, or have pruned it. A liar that withholds an invalid one sends just the same messages.
While finality stands there, no peer has the state at an earlier block, and the contract allows no base at a later one. So the node either reports that block as its base, or never reaches the tip.
It takes the first, since only the sequencer's key and the finality key together can make that block an invalid one.

### Making every node hold that payload

The last review below saw a fix in that, and it was tried too:

- Pruning spared the finalized block, whatever `--history` was.
- A snapshot of one block waited for its payload without end. Once the next block was final and saved, it was rolled forward to that. If finality had moved and neither came, it was to be begun again.
- In one form it waited at the checkpoint too, so that no node would have a state without that payload. In the other it did not, and asked for the payload afterwards.

The marked test passed with the second form. Both were run on real processes, once for each case. A new node had one real peer, which was live at 190 with finality standing at 180. A stall is 35 to 40 s at block 0. Wherever the program without the change was run, it was live in about 2 s or less.

| The peer | The new node's checkpoint | Without the change | Waits at the checkpoint too | Asks afterwards |
|---|---|---|---|---|
| has `--history 5`, and the change | 100 | | live | live |
| has `--history 5`, and is an older version | 100 | | stall | stall |
| is an archive with one byte of block 180 damaged | 100 | live | stall | stall |
| the same | 180 | live | stall | live |
| began at 180, which is invalid and vouched for | 180 | live | stall | live |
| skipped to its checkpoint at 180, and was never sent that payload | 100 | live | not run | stall |

So it removes the commonest case, but an honest and live peer can still lack the payload: a node cannot be made to hold what nobody sends it. In the last row that peer has the change and a sound disk, and a liar can bring it there by withholding one block.
To wait at the checkpoint too only moves the stall to that peer, and leaves an operator no way out of it. Beside the older version the stall ended a second after finality moved, but on a stopped chain it has no end.

It also lost a halt. With an invalid block 180 withheld, the node rightly stayed at block 0. Once 181 was final it took that as its base, and it was still live 20 s after 180 had been offered. Without the change it goes on asking, and halts.
In `internal/stages`, 30 tests failed with the first form and 27 with the second, most of them at a peer that lacks the base's payload. They were not changed.

It was left out, with the change to pruning, which alone closes nothing. No further fix is known.

## Tests

`stages.TestAnInvalidBlockThatFillsAGapAboveTheCheckpointHalts` fails without the first fix. `TestABaseThatBreaksARuleDoesNotBecomeTheHead` has lost its mark, and now also checks the head and the listeners.
It fails without the second, as do `TestABaseIsTheHeadOnlyOnceItsPayloadHasPassed`, `TestAWithheldBaseDoesNotHoldUpItsSuccessorsAndIsStillJudged`, `TestABaseThatWasTheCheckpointIsJudgedUnderALowerOne` and `TestASkipKeepsItsOldHeadUntilItHasANewOneToShow`.
`TestASnapshotWhoseBlockAndItsSuccessorsArePrunedIsBegunAgain` and a story of `TestManyStoriesOfASkip` failed with drafts that waited without end.

`TestNoQueryIsAnsweredAtABaseUntilItsPayloadHasPassed` and `TestABaseIsStillJudgedOnceFinalityHasPassedIt` fail without the refusal under a later head, and the longer asking. `TestABaseIsAskedForOnlyUntilItIsSavedOrWouldBePruned` bounds the latter.
With those, `TestASnapshotThatWasStoppedForTooLongIsBegunAgain` and `TestACheckpointStartRollsChunksForwardAsTheTipMoves` require the base among the blocks that are offered, and the snapshot's test below lets time pass. It still fails with `MayMoveBase` always true.

Before that, two tests were changed. `snapshot.TestASnapshotEndsAboveTheCheckedRootsOnlyIfTheBaseMayMove` now supplies the block after the base. The peer of `TestStoriesOfASkip` could end a story without the payload of its own head. No node prunes that, though one whose head is its checkpoint may never have had it. The peer was given that block. Both changes made the tests weaker: see [B842](B842-base-not-offered.md) and [B845](B845-test-that-passed-by-waiting.md).

## Cost

Each such block is parsed, and given to the embedder's rule, once more. A snapshot may fetch one more payload, and wait a second for it.
A live node refuses `getState` at its finalized block with `-32002` while that is a base whose payload no peer has sent. That is against the letter of P26, and lasts until finality moves. A node may search for that payload for as long as it would for a gap.
If the chain has stopped at the base and no peer has its payload, the node refuses queries, and says that a `--checkpoint` at that block would vouch for it.

## Review

A tester who did not write the fix showed on real processes that an archive halts on a block in its gap that miscounts its writes or writes a key twice, also if that is the base. It stayed halted after a restart, after `db check --repair`, with `blocks/` deleted, and with a checkpoint that was raised but still below the block. With one above the block it was live. The first test fails with the check taken out. That was before the base was fixed.

The halt leaves no mark on the block. Started with both a checkpoint below it and a `--history` that no longer keeps it, the node dropped the gap and stayed live, in 3 runs of 3.
By reading only: `tessel db import` fills a gap without the embedder's rule, and the node does not then halt on those blocks. That is [B660](B660-gap-filled-without-the-rule.md).

[B582](B582-halt-pruned-with-its-gap.md) saves the verdict, so a start now halts at once, whether or not it keeps the block.

A second tester tried the fix of the base on real processes. A new node halted on an invalid base and gave no answer. One at a valid base on a stopped chain showed that head throughout four restarts, and supplied a further node.
These went wrong, in 3 runs of 3 each, with valid blocks and sound disks. The first two passed on the program from before the fix, as did the last:

- **The head and the finalized block fell to block 0 at a restart**, against P8 and P36. A node had taken the state at 180 from an honest node with the same base, and was live at 190. A certificate then ruled out its blocks above 180. Until the restart it still showed 190 as its head, and served block 185.
- They also fell to 0 if the base had been the checkpoint, and that was lowered.
- So they did if the operator gave the checkpoint that the status suggests after a skip, and left it out at the next start.
- **A node does not offer its base's payload once its checkpoint vouches for it**, though it has it on disk. On a stopped chain, a new node with a lower checkpoint and no other peer stayed without a head, against P41.

Neither changed test was as strict as before. The snapshot's test passed with `MayMoveBase` always true, which it had caught; it catches that again if the next block is supplied before the first `finish`.
`TestStoriesOfASkip` gave up a case that real peers produce, as the Cost says.

A third tester reran those four cases after [B841](B841-hidden-base.md) and B842, and they pass. A node that was sent an invalid base halted at block 0, and gave no answer. The open part was shown on real processes too, in 3 runs of 3 each, with a base that miscounts its writes:

- With its payload and the next block withheld, the status and `getHeader` named it after 10 s. `getState` was refused.
- Once the next block had come, `getState` at `finalized` or at its height was answered, with the invalid block's hash. The node halted when the payload came.
- If finality had passed the base by then, the node was still live 40 s after a peer had offered the payload, also with `--history all`. It no longer asks.

In the tester's view, fixes are left to try. The node could refuse `getState` at an unjudged base under any head, and go on asking for the payload after finality has passed it.
For the head itself, a snapshot that has waited in vain could be begun again at a later final block, or be rolled forward to one, and never end unjudged. That decides before anything is shown, so it takes nothing back. It would have to follow finality and forks without a state, and would wait while finality stands at a block whose payload no peer sends. The first two have since been done, and the three cases pass on real processes, once each, but for the status and `getHeader`. The last was tried: see [above](#what-is-left-and-why).

A fourth tester tried the refusal and the longer asking on real processes. The third's three cases pass, once each, but for the status and `getHeader`. The two tests of that fail without the fix.
In four more runs an invalid base's payload came after a restart, under a later head, with and without later finality and slow syncs. None of 1,558 calls each of `getState`, and of `getBlock` by height and by hash, was answered at the base, and the node halted and stayed so.
In 30 restarts with a valid payload on disk, a live node never refused its finalized block. With a real peer that lacked the payload it did, as the Cost says, until finality moved. It went on warning that its download was stuck at that height.

The three changed tests are as strict. The snapshot's fails with `MayMoveBase` always true, and always false. The other two still compare the first block exactly, and fail if one more is offered.

**In the tester's view, the argument above does not show that no fix is possible.** It holds for peers as they are now, but both ways in which an honest one lacks the payload are this program's own choices.
A node with `--history 5` and its head at 190 had pruned its finalized block, 180, and it could keep that one. A node that begins at its checkpoint could have to fetch that payload too.
Every node with a sound disk would then hold the payload of its finalized block, and a snapshot could wait for it. P41 also asks only for progress with a peer "that holds the data".
That would cost availability beside older or damaged peers, and needs the snapshot that was tried. It has since been tried, and left new nodes stuck: see [above](#making-every-node-hold-that-payload).

The outside check's storm with long absences (seed 48005, at `9c06e82f`) met the refusal at an unjudged base, 112 times on a live node, and counts it against P26. That rule of the check was left as it is.

## Safety wins

No rule could keep both promises, so promise 5 was narrowed: to hold a state includes its block's payload. The stalls in the table above are now what is required, and the waiting node prints the whole `--checkpoint` that ends them.

| Change | What it gains by itself | Test, which fails without it |
|---|---|---|
| A snapshot waits for the payload without end (`snapshot/base.go`) | no unjudged base | `TestAnInvalidBaseIsNotReportedThoughItsPayloadIsWithheld`, `TestLaterBlocksDoNotMakeAnUnjudgedStateTheBase…` |
| It ends at the next block once that is final | a running chain ends the wait, and no chunk is fetched twice | `TestAWithheldBlockIsPassedOverOnceTheNextIsFinalAndIsStillJudged`, with a power cut at each of 40 steps |
| The block that it passed over becomes a gap | the halt that the earlier attempt lost | the same |
| The payload is asked for with the first chunk | peers may prune it before the last | `TestThePayloadOfTheBaseIsAskedForWithTheFirstChunk` |
| Pruning spares the finalized block, and a node that began at its checkpoint asks for that payload | honest peers do hold it | `TestOldBlocksArePrunedButNoneFromFinalityUp`, `TestANodeSeeksThePayloadOfItsCheckpoint…` |

To keep the halt, a saved list of passed-over blocks was considered. A gap already is that: it is saved, asked for while `--history` reaches it, and judged. So nothing new is saved, and the format is unchanged. The price is that `gaps` in the status shows that one height.

Reading the old rule showed one more way to an unjudged base. It trusted any block up to the highest applied one, and saving a base raises that height. After a power cut that lost the highest chunk, an older chunk could have ended the snapshot lower, unjudged. Only blocks above the base are now trusted so. That has no test.

`Unjudged` stays, for a checkpoint that is lowered after it has vouched for a base, and for a base that `d759740e` took. Such a base has been reported, and to hide it is [B841](B841-hidden-base.md).

### The tests that changed

- In five files, the peer of a skip had the state at block 80 and payloads from 81. It now has them from 80, and two tests expect the node to offer that block too. None of them is about the base.
- `TestStoriesOfASkip` keeps its peer, which lacks the finalized block's payload. It required that a node which waits at the peer's head suggest a checkpoint that works. It now requires that at the finalized block, with the whole hash.
- `TestAWithheldBaseDoesNotHoldUpItsSuccessorsAndIsStillJudged` required the bug. Two tests in the table replace it.
- The five tests of an unjudged base now reach one by lowering the checkpoint, and check what they did.
- Two tests of pruning expect the finalized block to be kept.
