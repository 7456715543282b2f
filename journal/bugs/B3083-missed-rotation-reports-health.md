# B3083. A node that missed a rotation followed the old key's holder, and reported health

**Fixed.** It dropped the peers that could have told it, and its finding needed a head that stood still.

## How it showed

A tester (a model) rotated a group's key while a copy of the old one went on signing. A minute later a node with the old genesis file was live and ready, and `doctor` found nothing. It had lost all three rotated peers, and the true chain was final past its head.

## Cause

Each side closed the connection at the first signature that it could not verify, and refused the other for a while. For the late node that was a minute, unless it had no peer at all, and it had the thief's. So certificates, which both can verify, did not reach it. `old-genesis` also needed a head older than 8 s.

## Fix

Such a peer is muted instead, and only its certificates are heard. One for a block of the new key makes the node leave the thief's chain and refuse, by the usual rules of finality. `old-genesis` is raised whenever peers list other keys. See [a node's health](../health.md).

## Tests

`node.TestANodeThatFollowsTheHolderOfARetiredKeyKeepsItsRotatedPeerAndSaysSo`; in `peerset`, `TestAPeerWithOtherKeysIsMutedButNeverBannedForASignature` and `TestAMutedPeerGivesUpItsOutboundSlot`.

## Cost

A stranger can raise the finding, as a warning, or as a problem if the node has dialled it. It changes nothing else.
