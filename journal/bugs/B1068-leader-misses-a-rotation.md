# B1068. A leader that had missed a rotation kept the lead, and the status was healthy

**Partly open.** The status names that leader, but it confirms blocks of the retired key until the operator restarts it or hands over.

## How it showed

Report `t-signers/06`. Found by a tester (a model) on real processes. Both standbys and the network had the new genesis file. The leader's machine and one of its peers did not. The network stood at block N − 1, while 334 blocks of the retired key were confirmed (P91, N64). `3a3940b7` stalls too, but its status names a problem.

## Cause

Only a member that was taking over acted on a disowned block. The standbys saved the blocks, and since B1045 they were fit to lead.

## Fix

A member says that it cannot build once a majority is fit and disowns one of its blocks.

At first the leader also passed the lead on after 25 s, in the belief that standbys with a wrong file would lose their peers by then. Another tester (a model) showed on real processes that their two nodes remain each other's peer (`t-last/01`).
They then ousted a sound leader, and replaced about 200 confirmed blocks that the whole network had. That is worse than this bug, so it was undone. Left to try: count a standby only if its node has more peers than the group has other members.

## Tests

`TestALeaderThatMissedARotationYieldsOnlyToAMajorityWhoseNodesHavePeers`, of which the case that yields is expected to fail, and `TestStandbysWhoseNodesHearOnlyEachOtherOustNoLeader`.

## Cost

None.
