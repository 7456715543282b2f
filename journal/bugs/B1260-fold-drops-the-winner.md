# B1260. Beside a crowd of heavier tips that are withheld, a node forgets the branch that should win

**Open.** The node stays live on a lighter chain until a peer tells it of that branch again.

## How it showed

It is `K24` of [the known ways to fail](../fates.md), and was known only by reading. A developer (a model) wrote the test.

In a stall of finality, a node hears once of a heavier branch that its peer can supply. It also hears of 40 still heavier tips that nobody will link. Its own chain then grows by 100 blocks before the peer answers.
The node never moves to the branch, against P39, P41 and P77. The test scales the tree's limits down, so that more than 8 fragments are a crowd. At the usual limits it takes more than 128, all signed by the sequencer.

## Cause

`Tree.Fold` bounds memory by dropping fragments other than the heaviest, once too many could win. It cannot tell which of them a peer will supply, and a peer announces a tip only once.

## Fix

None has been made. With that case taken out of `Fold` the test passes, but nothing then bounds the fragments in memory. A node could instead ask its peers for their tips again after it has dropped one.

## Tests

`stages.TestAnAnnouncedRivalIsFollowedBesideACrowdOfHeavierFragments` fails. `TestAnAnnouncedRivalIsFollowedBesideAFewHeavierFragments`, with 12, passes.
Both drive the stages alone, with no fetcher. It has not been run on real processes.
