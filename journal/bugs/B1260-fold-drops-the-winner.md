# B1260. Beside a crowd of heavier tips that are withheld, a node forgot the branch that should win

## How it showed

It is `K24` of [the known ways to fail](../fates.md), and was known only by reading. A developer (a model) wrote the test.

In a stall of finality, a node hears once of a heavier branch that its peer can supply. It also hears of 40 still heavier tips that nobody will link. Its own chain then grows by 100 blocks before the peer answers.
The node never moved to the branch, against P39, P41 and P77. The test scales the tree's limits down, so that more than 8 fragments are a crowd. At the usual limits it takes more than 128, all signed by the sequencer.

## Cause

`Tree.Fold` bounds memory by dropping fragments other than the heaviest, once too many could win. They stayed on disk, but nothing read them again, and a peer announces a tip only once.

The same was lost without any fold. Beside 256 fragments, a lone header over 4,096 blocks below the head was not kept unless it was the heaviest of all.

## Fix

The tree remembers the pages from which it has dropped such a fragment. Every two seconds one of them is read, and its next 128 tips stay in memory until the next turn, so each is asked for in the end. A start finds those pages again as it folds.
Asking peers for their tips again was not built. It would miss a tip from the node's own signer, and the next fold could drop the answer.

A header below the head that beats the best whole chain now has the room of one near the tip. No replay of history can be such a header.

## Tests

These were seen to fail without the fix. All drive the stages alone, and the case has not been run on real processes.

- `stages.TestAnAnnouncedRivalIsFollowedBesideACrowdOfHeavierFragments` is the first case.
- `TestEveryFragmentOfACrowdHasItsTurnInBoundedMemory` supplies each of 60 fragments in turn, lightest first, amid power cuts.
- `TestARivalFarBelowTheHeadIsKeptBesideACrowdOfHeavierFragments` has the usual limits.

## Cost

While such a crowd lasts, a page is read every two seconds, and 128 more tips are in memory.
