# B4240. A new node beside a crowded peer waited minutes for the certificate that its proof named

**Fixed.** While a proof of freshness waits for a certificate, the node asks all its peers for theirs.

Kind: behind. Promise: 5: P41, P55, P85.

## How it showed

The job `crowded` of the outside check failed once in CI. A node whose only honest peer had 150 others followed the tip for 150 s, and refused queries throughout:
"waiting for block 168 to be final here, as it is for the signer". Its certificate was still that of block 167, which it had been given on joining.
In further runs the peer's finality was always current, and its three neighbours' was up to 30 s old.

## Cause

Certificates were only pushed: each to three random peers, and then to two a second. Each new one made all peers candidates again, so on a running chain no round ever ended.
With 150 peers a node waited about a minute on average, and over 150 s about one time in twelve (computed). That was thought harmless, since a later certificate replaces an earlier.
But a node cannot go live without the one that its proof names, and if that was signed just after it had joined, it did not ask: it polled only when its best header stood still.

## Fix

A node that lacks such a certificate at two looks, 6 s apart, polls every peer, and again as often as its link can afford. The answer carries the certificate, also from a peer of `28fb20fa`.
The first look leaves time for the push, so that a network which starts together sends no more than before.

Two other cures were weighed, and not built. Pushing in turn would still take 75 s among 150 peers. Asking only the peer that brought the proof would let a quick liar withhold the certificate.

The other nodes that need a certificate poll already, or are sent it: one whose chain is ruled out or whose keys are retired sees its best header stand still (but see [B4241](B4241-new-peers-take-all-polls.md)), and a server sends its own before a snapshot.
A live node's `finalized` may still be a minute old beside such a peer.

## Test

`core.TestANodeBesideACrowdedPeerSoonGetsTheCertificateThatItsProofNames`, in the simulator. Before, three of its four newcomers refused with the same words, whether or not they had a crowd of their own.

On real processes, `crowded` was changed for a trial so that a certificate is signed just after the new nodes have joined. In two runs each, on a busy machine,
the six nodes went live 5, 6, 7, 14, 73 and 93 s later at `519090a1`, and 4 to 15 s later at `94cf65a1`. The job itself is unchanged.
