# B50. After a heavier branch had lost, a node did not learn of its honest peer's lighter tip

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Finality ruled out a node's heavy head while the chain stood still. The node stayed below its peer's tip until another block was signed. In a second form, liars passed on headers ever later, and the node never asked its honest peer for the newest.

## Cause

A peer sends its best header once. The node dropped it if its own head was then the heavier. And the relay compared its peers' offers with the heaviest header that it had ever passed on, even one that had since been ruled out.

## Fix

The fetcher keeps each peer's last claim, and offers them all to the stages again whenever the head becomes lighter. The relay's best header gives way to the chain's own best.

## Tests

The first cases, `TestAfterFinalityRulesOutItsHeadANodeLearnsItsPeersLighterTip` on real nodes and `TestAHeavyBlockThatLostDoesNotHideTheTipThatAnHonestPeerOffers`, hold one part each, and now pass. So does the outside check's `lighter-tip` (one run).

## Cost

One header in memory for each peer.

## Review

Someone who did not write the fix read the fetcher's part, looking for other ways in which a peer's one header is dropped, and found none. No new attack was run.
