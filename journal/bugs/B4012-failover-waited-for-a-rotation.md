# B4012. A failover just after a rules record stopped the chain for over 2 s

**Fixed.** A new leader waits for its node to take the record only if that may change the node's chain.

## How it showed

A tester (a model) cut the leader's power as a rotation was submitted, on real processes. No block came for 2.26 s, against a limit of 1 s. With the fix it was 0.77 s, and 0.51 to 0.58 with nearer members.

## Cause

A node waits up to 2 s for its peers to answer a record, and the dead leader's node was one of them. The next leader waited for that before it took over.

## Test

`TestAFailoverDoesNotWaitForANodeToTakeARotation` was seen to fail without the fix.
