# B1543. A node that was cut off with a neighbour approved a certificate for a dead branch

**Partly open.** A node that has been given blocks since its start, and has no pins, still does.

## How it showed

Report `t2-record/02`. Found by a tester (a model) of the core, on real processes. Two nodes lost their link to the rest, and a reorg removed their head. After 75 s one of them took a certificate for that head without `force`. When the link returned, nodes halted for good (P89).
It takes a second watcher, or one from a backup. A single watcher with a current `Dir` signs no conflict.

## Cause

[B1120](B1120-old-disk-approves-a-certificate.md) let an old head pass if the node was hearing any peer.

## Fix

The head must have been signed in the last 10 s, by the signer's clock as the node has learnt it from earlier blocks. So a wrong wall clock stops no finality. Only a signer's node is excused, while it hears its peers.

A tester (a model) broke a first version in two ways. It asked only that the head had changed, so a paused node was fooled by the old blocks that waited for it (`t-first/01`). It also did not excuse a signer's node that knew of a heavier header which nobody could link (`t-first/02`).
Another broke the second version, which took the lesser of that age and the wall clock's. A slow wall clock let late blocks pass again (`t-verify/01`), and a signer's clock that fell behind stopped finality for good (`t-verify/02`).
So the wall clock no longer excuses a head, and blocks that are equally late for 30 s set the difference anew. A node that trails a cut-off neighbour at exactly the chain's pace would be fooled by that. No tester has seen this third version.

That node cannot tell a quiet signer from a group that has gone on without it, unless it has pins, of which it must hear a majority. Refusing there too would leave a stopped or idle chain with no way to finality but `force`, which checks nothing. That was judged the greater danger.

## Tests

`TestANodeThatIsCutOffWithANeighbourApprovesNoCertificate`, `TestOldBlocksThatComeLateDoNotLetANodeApproveACertificate` and `TestASignersNodeApprovesACertificateOnAQuietChainBesideAHeaderThatNobodyCanLink`. Each was seen to fail before its part of the fix. `TestASignersNodeWithoutPinsThatIsCutOffWithANeighbourApprovesNoCertificate` is expected to fail.

## Cost

A watcher at another node than the signer's is refused while no block comes, and must try again.
