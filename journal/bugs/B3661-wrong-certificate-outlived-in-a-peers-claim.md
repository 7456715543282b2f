# B3661. A node that had left a wrong certificate could withhold all later ones

**Fixed.** The fetcher forgets what a record voids once more, when the stages have been made again.

## How it showed

An independent tester, a model, found it before any release. A simulated node with a slow disk left a certificate for height 2^40, and its peer asked for a status meanwhile. That peer was never sent another certificate. Behind a signer's node, finality would have stalled for everybody until the connections ended.

## Cause

The stopped stages still showed the wrong certificate. The fetcher sent it, and noted that the peer had one of that height.

## Tests

`TestASlowSourcePassesOnCertificatesAfterLeavingAWrongOne` fails without the fix.
