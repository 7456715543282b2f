# B3620. A node skipped after 10 s, and left roots unchecked, if all its peers claimed to have pruned its next block

**Fixed.** A node that has a state waits for 30 s, whatever peers claim.

## How it showed

Found in review before any release, and shown by a tester (a model) on a fake clock. A holder that came after 29 s found the node at a new base, 99 blocks higher.

## Cause

[B2021](B2021-wait-before-a-skip.md)'s test wanted the tip within 25 s. To meet that, the wait ended on claims, which cost a liar nothing. But a node may skip only once no peer has delivered its block for 30 s.

## Fix

Claims shorten only the wait of a small snapshot that has no part of the node's own state, as [before](B1380-snapshot-waits-for-a-pruned-block.md).
The download could begin at 10 s and be held back until 30. That was not built: it saves 20 s of a download that takes up to an hour, and the node would refuse queries and close its state on a liar's word.

## Tests

`TestThePeersWordThatABlockIsPrunedSparesNoRootForThirtySeconds` fails without the fix.
