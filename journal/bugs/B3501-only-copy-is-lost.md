# B3501. A restored group stopped for good once the only node with its last blocks was lost

**Fixed.** The status names the block, and `overrule` gives it up.

## How it showed

A tester (a model) saw it once on real processes, and a developer (a model) then showed it on a fake clock. A restored group carried on from blocks that only one member's node had. That node was lost before a peer had them.
No node could take the group's chain, and nothing could be overruled (P91).

## Cause

The journal has only the header of a block that it has moved to. A node that lacked that block counted as behind, which no command can end.

## Fix

That is now a conflict, which names the block. `overrule` gives it up with its descendants, and goes back to the journal's tip from before the move. It is refused while another member's node has the block, or if that would pass a settled one.

| Option | Why not |
|---|---|
| Carry on only once a majority's nodes have the block | A group whose nodes do not reach each other would wait without need, and the blocks would be just as lost |
| Copy the blocks into the journal | They may be gigabytes, and an entry has 4 MB |

## Tests

`TestAGroupThatCarriedOnFromBlocksWhoseOnlyNodeIsLostCanGiveThemUp` was seen to fail without the fix.
