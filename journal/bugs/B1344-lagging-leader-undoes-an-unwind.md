# B1344. A leader whose node was behind undid a committed `Unwind`

## How it showed

A tester (a model) suspected it by reading, and a developer (a model) showed it with fake nodes. A group carried on from a lone signer's block 4, and unwound to block 1. The next leader's node was at block 3, and the group went on from there.

## Cause

Blocks above the tip that the journal had never held counted as another signer's newer ones.

## Fix

They do not if they are below the journal's high-water mark, unless a majority has restarted. That member waits for its node.

## Tests

`TestALeaderWhoseNodeIsBehindDoesNotUndoAnUnwind` was seen to fail without the fix.

## Cost

None.
