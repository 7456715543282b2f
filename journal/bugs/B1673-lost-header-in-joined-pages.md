# B1673. In a very long stall of finality, one bad header made a node refuse queries long after its repair

## How it showed

Found by a tester (a model), on real processes. A node with 32 MiB was 1.7 million blocks above finality, so its folded pages were joined (B1381). One bit of a header flipped, and a certificate came for the page below.
The node fetched the header at once, but refused queries until a certificate came for a higher page (P14, P26). With a certificate for a rival it stayed on the dead chain, and refused as long.

## Cause

Below a lost header the tree cannot tell which blocks are the head's. The header that was fetched again was only saved, and nothing had its page read again. After a certificate for a rival, no peer has that header at all.

## Fix

The repaired header also goes into the tree, which has its page read again. And while the tree cannot compare a certificate with the head's chain, the node asks its state, which names every block that it can undo. If that is another block, the head is ruled out.

## Tests

`TestACertificateBelowALostHeaderOfJoinedPagesIsObeyed` failed in all six cases without the fix.

## Cost

After such an unwind, the dead chain's headers above the lost one may look like a withheld chain, which costs one refusal of 10 s.
