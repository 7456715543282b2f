# B1068. A leader that had missed a rotation kept the lead, and the status was healthy

## How it showed

Report `t-signers/06`. Found by a tester (a model) on real processes. Both standbys and the network had the new genesis file. The leader's machine and one of its peers did not. The network stood at block N − 1, while 334 blocks of the retired key were confirmed (P91, N64). `3a3940b7` stalls too, but its status names a problem.

## Cause

Only a member that was taking over acted on a disowned block. The standbys saved the blocks, and since B1045 they were fit to lead.

## Fix

A member says that it cannot build once a majority is fit and disowns one of its blocks. A leader passes the lead on after 25 s of that.
The wait is for the opposite case, in which the standbys have the wrong file. Their nodes then lose their peers, so they are unfit before the time is up, and nothing is replaced.

## Tests

`TestALeaderThatMissedARotationYieldsOnlyToAMajorityWhoseNodesHavePeers` was seen to fail without the fix.

## Cost

The retired key's blocks of those 25 s are confirmed and then given up, as the guide says of any such block. If a majority has the wrong file and its nodes keep peers that share it, that file now wins without a failover.
