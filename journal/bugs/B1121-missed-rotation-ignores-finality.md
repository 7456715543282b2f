# B1121. A node that had missed a key rotation answered from a branch that finality had ruled out

## How it showed

Report `stages/01`. Found by a tester (a model), on real processes. The node had followed the retired key. It was still live on that branch 25 s after a certificate that it could have verified (P36, P37).

## Cause

There were two. A status's header and certificate shared one verdict, so a header under the unknown key could take a sound certificate down with it.
And after a bad signature both sides refused each other for a minute, although such a node learns of certificates only from the first status of a connection.

## Fix

The two signatures are judged apart. That alone, which the report proposed, did not help: the script failed as before, because the certificate came after the parting.
So the minute is now 10 s for a peer whose keys are known to be an earlier list, and for any peer while the node has none.

## Tests

`TestANodeThatMissedARotationLeavesABranchThatACertificateRulesOut`. It was seen to fail without the fix.

## Cost

A peer that claims an earlier list of keys can cause a handshake and two signature checks every 10 s. A late node that has other peers, such as other late nodes, still takes up to a minute to hear of a certificate.
