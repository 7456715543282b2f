# B1583. A node that met conflicting certificates while it caught up did not spread them

## How it showed

Report `t-net/01`. Found by a tester (a model) of the fix for B1572.

A node came back between two peers whose certificates conflicted, and halted. 45 s later the three nodes beyond it were still live, in 7 runs of 8. The protocol says that it sends both to every peer.

## Cause

Neither certificate contradicted anything when it came. The conflict showed only once the higher one's headers had been linked down to the lower one's height, and that finding names blocks, but no certificate.

## Fix

A node remembers each certificate that a peer has brought for as long as its block ends a run of final headers. If it halts because the chain above passes that block by, it spreads that certificate with its highest.

## Tests

`node.TestAConflictThatShowsOnlyOnceHeadersAreLinkedIsSpreadToo`, which was seen to fail without the fix.

## Cost

That of B1572. As there, a node spreads only a certificate that a peer has brought since its start.
