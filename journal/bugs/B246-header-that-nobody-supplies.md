# B246. A header that nobody supplies keeps a damaged node refusing

**Fixed.** Any one proof ends a start, whatever other headers are known. [The head record](../head-record.md) has the design and its tests. The rest of this page is from before that.

A node that has found damage and has no proof of its former head, such as a copy that was made file by file while its node ran, refuses queries while it knows of a heavier signed header whose blocks nobody supplies.
The header must be from before the start, or be shown in the first 16 s of listening. That lasts until the chain outweighs it, finality is seen to rule it out, or the operator runs `tessel db unwind`. No answer is wrong.

## How it showed

Found by a reviewer of the fix of B08, and the outside check.

`audit --bad-signer --damage --nodes 3`, which gives a node 20 s to be live again, failed in the review of [B08](B08-answers-from-the-past.md), on seeds 24502, 24504 and 24505. The signer had made a heavier branch, and no node could get all of it.

Three storms of the outside check (`d759740e:results/promises.md`) met it too. In two the chain was running, and in one of those the node had no `--allow-stale-start`: it followed each new block, and refused while the header was heavier.

## Cause

The fix of B08 takes every known header for a witness of the former head, since the record of that head may be an older copy. Unlike promise 3's refusal, that wait does not lapse.

## Fix

A node can now prove that its record of the former head is the latest, by [the stamps of B08](B08-answers-from-the-past.md#the-stamps). After a loss it then regains that head, and heeds no other header.

A node without that proof, such as a damaged copy, still waits until its head is as good as every older header, or that is ruled out. It must: one that answered at the header, and had its files put back, cannot be told from it.
Its twin in the marked test had the block from a peer that is now away, answered at it, and then had `blocks/` and `blocks.tail` put back and lost the same files. It gets the same new blocks, on the lighter branch, and P72 has it refuse.
Nothing that the first node could have written helps, as the twin had written the same before the block came. So this part cannot be had together with B08, and the refusal was chosen. The storm of seed 36001 met it once, on such a copy, and the outside check counts it as broken.

Two earlier fixes dropped a header once every known node had been heard and none stood by it, the second with a new field, `Status.stalled`. That never applied in a large network, and let B08's wrong answer back in. Both are gone.
Two smaller changes stay. An address at which another id has answered counts as heard, and a node that a loss holds back asks each bootstrap for a slot.

**A third attempt was undone.** Such a node [now waits for a new final block](B08-answers-from-the-past.md#waiting-for-finality), and a tester of the core met one that then still refused beside a lone header.
So a header that was dated before the final block, and whose ancestors nobody supplied, was passed over. Another tester showed on real processes that this gave a wrong answer: after the sequencer's clock had been ahead for one block, a node answered at 20 after 30.
A header's time cannot show that it is ruled out.

## Tests

`TestBugALoneOldHeaderHoldsADamagedCopyBackThoughANewBlockIsFinal` is expected to fail. `TestALoneHeaderAboveAMisdatedFinalBlockStillHoldsADamagedNodeBack` fails with the third attempt.
`TestBugAHeaderThatNobodySuppliesKeepsADamagedNodeRefusingOnAStoppedChain` and `…OnARunningChain` were expected to fail, and pass. `TestANodeThatNeverGotABlockCanHaveTheDiskOfOneThatAnsweredAtIt` holds the node without proof to refuse, and `…KeepsADamagedCopyRefusing` is expected to fail.
The last two tests in `peerset/everyone_test.go` hold the smaller changes. `TestAfterALossAHeaderThatNobodyStandsByHoldsNoNodeBack` and `fetch/standing_test.go` were deleted with what they tested.

## Cost

That of the stamps. A node that a loss holds back dials each bootstrap that is not its peer about every 7 s.

## Review

This is of the earlier fixes. Someone who did not write the first fix broke it as described, and wrote the second. A third person read the second, and ran the stages' harness on a running chain, without the flag:
a node that had lost only `state/checkpoint` followed 60 new blocks, and still refused. That is the second marked test.

The fix has a price that is B08's: a node that did answer at the header, and whose tail was put back, answers below it once no peer stands by it.

The rest was only read. No fault was found in `stalledAt`. A sound node never joins its bootstraps in this way, so an ordinary network adds no load. But the dials do not slow down:
4,000 nodes that a loss held back at once would make about 530 a second at each bootstrap, which is half as many again as 16,000 lonely nodes make at each of three. That was reckoned, and not run.

A tester who did not write the stamps read this fix and its changed tests. On real processes, a node that had its proof came back on a stopped chain after each of 84 losses of one file or directory.
A withheld header was not tried. Heeding no header or peer has a price, which is in [the review of the stamps](B08-answers-from-the-past.md#review-of-the-stamps).

A later tester read the deleted tests. The four in `fetch/standing_test.go` held only `Status.stalled` and the question of whether some peer is ahead, which are both gone.
The fifth wanted the answer that was B08's wrong one. The tests that B08 lists as changed allow no answer that they forbade, but for the one that it names, which [B483](B483-directory-renamed-back.md) has since made to wait again.

Another tester read the argument that the rest cannot be fixed, and ran nothing for it. **No hole was found** for a header from before the start. The twin must refuse, and not even the sequencer knows whether a node once had a block.
The twin must also have its stamp files and `state/` put back or lost, which the text leaves out, and which a copy allows. A header that is signed during the 16 s counts only because the clock may be behind, so the challenge in [B08's review](B08-answers-from-the-past.md#review-of-the-argument) would remove that part. Promise 2 lets such a node refuse.

A tester of the third attempt ran real processes. A damaged copy beside a lone old header went live once a new block was final, and refused without the change. But a node that had answered at 30 answered at 20, twice in two runs, when block 20 was dated 100 s ahead.
The header of 30 made `chainStart` take 20 for misdated, so that it passed for new, and was then itself passed over. The node refused before the change, with a right clock, and without that header. It refuses again at `63b69e0d`.
