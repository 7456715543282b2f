# B1768. On a moved chain, wallets had no `finalized` block until the first certificate

## How it showed

Report `t-engine/07` of the third search. Found by a tester (a model) of the Ethereum connectors, with a real geth. A geth that was one block short of the move was also told that its node might be another rollup's.

## Cause

The chain's first block carries no Ethereum block, and the follower passed it over. Its advice took height 0 for the chain's start.

## Fix

The first block stands for the parent of the next one's Ethereum block. The advice is given too when the search reaches the first block.

At first that number wrapped around if the next block carried Ethereum's genesis, as in the example. A follower that started before the first certificate then passed on no finality. Two tests in a developer's (a model's) run of CI failed with that symptom.

## Tests

`engineapi.TestAMovedChainsFirstBlockMakesTheOldChainsLastOneFinal`, which was seen to fail without the fix. So was `TestTheFirstBlockMakesNothingFinalIfTheNextCarriesEthereumsGenesis`. `TestAClientThatIsShortOfAMoveIsToldToStartFromANewerCopy` holds the advice. Without that fix it gets the question whether the node is this rollup's.

## Cost

None.
