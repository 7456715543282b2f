# B1642. A reorg to a fetched state listed only its last block, though the node's base had not moved

## How it showed

A developer (a model) ran the tests whose names begin with `TestHarmedStates` on fresh seeds (simulated), and five of some 9,000 runs failed so. A node had come back on a branch that had lost, and had to fetch its state.
P31 promises a subscriber exactly what each reorg adds, and the manual leaves out only what lies below a new base.

## Cause

A fetched state makes its block the tree's root, and only the blocks from the root up were listed. If the node had applied that block before, the base stays below it.

## Fix

The job that finishes a snapshot also reads the final headers from the former finalized block, or from the base if that is higher, and the move lists them.
If they are over 32,768, or one is lost, subscribers are told that the reorg cannot be listed.

## Tests

`TestAReorgToAFetchedStateThatIsNoNewBaseListsAllThatItAdds` failed without the fix.

## Cost

Those headers are read once.
