# B1963. With blocks over 9 s apart, a leader whose node lagged in finality covered no nonce

## How it showed

Report `t-fixh/04`. Found by a tester (a model) of the finality fixes, on real processes. With a block every 10 s and two certificates a second, a new node beside the leader's cut-off node was not live after 75 s.

## Cause

An aged challenge [must name the finality](B1825-new-leader-proves-old-finality.md) of 9 s ago. That was noted only at blocks, so only the present height was known.

## Fix

A leader also notes it every second.

## Tests

`TestALeaderWhoseNodeLagsInFinalityCoversNoncesThoughBlocksAreSparse` was seen to fail without the fix. In the tester's case the node is live after 20 s.

## Cost

One call for its node's status each second. Before B1825's fix that case took 10 s: the nonce now ages for 10 s, and then waits for a block.
