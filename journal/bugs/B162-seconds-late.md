# B162. Liars could keep a node, or the whole network, up to 15 s behind for good

## How it showed

Found by a reviewer of the fix of B29.

In review of [B29](B29-surrounded-publisher.md) and [B47](B47-late-chain.md), among scripted peers. A node whose peers played it the chain 12 s late left its honest bootstrap after each visit, and gave no trial to any other node that was ahead.
A publisher likewise left a bootstrap that was 12 s behind it.

## Cause

A lead counted only if it was above all that the head had gained in 15 to 30 s.

## Fix

A third of that is enough: for a bootstrap or a feeler that is ahead, and at the publisher for a bootstrap that is behind. Liars that hold all of a node's slots can still keep it up to 5 s behind, and more until its next visit.

## Tests

`TestAFeelerThatIsSecondsAheadOfAContentNodeGetsATrial`, `TestAPublisherStaysWithABootstrapThatIsSecondsBehind`, and a case of `TestAContentNodeStaysWithABootstrapOnlyIfTheirChainsAreFarApart`.

## Cost

Nodes that are 5 to 15 s late take slots at the bootstraps too. A liar that claims a heavy head gets a trial of 3 s from a content node that happens to test it. Neither was measured.

## Review

Someone who did not write the fix read it, and put the old threshold back; all three tests then failed. The one existing test that changed only gained a case.
The limit that remained was lowered to 2 s in [B166](B166-two-blocks-behind.md).
