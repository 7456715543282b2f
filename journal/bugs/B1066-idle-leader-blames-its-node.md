# B1066. An idle leader's status said that its node had no peers, long after it had them

## How it showed

Report `t-signers/04`. Found by a tester (a model) on real processes. The lead went to a member whose node had just restarted, while there was nothing to build. The status failed from 10 s later (N64). The fix of B1053 caused it, and no release had it.

## Cause

A leader read its node's status only before a block.

## Fix

`Lead` reads it too if the last reading is a second old. A node that does not answer costs the lead, as it does before a block.

## Tests

`TestAnIdleLeaderKeepsWatchingItsNodesPeers` was seen to fail without the fix.

## Cost

At most one more call to the node each second.
