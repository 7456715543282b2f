# B905. In a very long stall of finality, a node forgot a heavier block that it had confirmed

## How it showed

Found by a tester of the core, with real processes (`trunk-rival` in the outside check). A node had 66,200 blocks above finality. A heavier branch of two blocks, far below its head, was submitted last block first, with a restart between.
The node had the whole heaviest chain on disk, and stayed live on the lighter one (P39, P77). It did so once with no restart too, when the two blocks came at once. In one random trial it stayed for 90 s off such a branch, beside another that was withheld.

## Cause

- The rivals at the trunk's heights were known only in memory, and only if they beat the head when they came. Nothing looked for them on disk.
- A pursuit that had found a header or a payload missing waited for peers. It never read the disk again, so it missed a block that was submitted during that read, or just before it and not yet saved.
- Withheld rivals take turns at random, and each turn is twice as long as the last, up to ten minutes. A rival that had become whole waited among them. That would explain the random trial, whose logs were lost.

## Fix

- The node reads each of the trunk's heights for headers that beat its head (`trunk/survey.go`). It reads them again if the head falls, if it overtakes such a header, or if one is submitted.
- A submitted block has every walk read the disk again, once the block is saved. That includes the walks that link certificates.
- After a submission or a find, each candidate has one turn of 10 s before any has a longer one.

The new reads changed the order of events in the random stories, and one of them showed an older fault: a pursuit went on asking for payloads that finality had ruled out, until the finalized block passed its fork.
It now ends as soon as final headers are linked down to the tree's root (`TestBlocksThatFinalityRulesOutWhileARivalIsFetchedAreNoLongerAskedFor`).

## Tests

`TestARestartForgetsNoSavedRivalOfAFoldedChain`, `TestAParentThatIsSubmittedAtAnyStepOfFetchingARivalIsFound` and `TestAWholeRivalOfAFoldedChainSoonHasItsTurnBesideWithheldOnes` fail without the fix. The two others in their file passed before too.
`trunk-rival` passed in one run. The random trial was not run again.

## Cost

Nothing while finality keeps up. With a trunk, a start reads its headers once more, in the background, and each new block costs the read of one height.
While the head is overtaking a long rival that is withheld, the headers from there up are read again and again. At most 1,024 saved rivals are remembered.

## Review

A tester who did not write the fix replayed the random trial on real processes at `4f5a2b6a`, once, and **it still stayed off the branch for over 90 s**. The outside check's `trunk-hole` is the small case, and also fails.
Each block above a hole in one branch is a candidate of its own, and has its 10 s, though the disk already shows that it is not whole. With 1, 10 and twice 21 such blocks, the node reached the whole part after 9 s, 49 s, 139 s and not within 150 s.
Before the fix only the first did within 150 s. By calculation, 1,024 such blocks could take nearly three hours. The code of the fix was not read.
That has since been fixed: [B935](B935-blocks-above-a-hole.md).

Another tester read the code, and ran `trunk-rival`, which passed, and four more cases on real processes, once each: a kill after each of three blocks that came out of order; a rival whose first winner the head overtakes before it is whole;
a rival that finality rules out; and a whole rival beside six withheld ones, which took 24 s. Each ended on the right chain, and a node that waited used about 1% of a core. The three tests fail without the fix.
The change to `trunk-rival` makes it stricter. `TestBlocksThatFinalityRulesOutWhileARivalIsFetchedAreNoLongerAskedFor` passes with the whole change taken out, as it needs the new order of events.
