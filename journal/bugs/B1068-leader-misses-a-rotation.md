# B1068. A leader that had missed a rotation confirmed blocks that the group later gave up

## How it showed

Report `t-signers/06`. Found by a tester (a model) on real processes. Both standbys and the network had the new genesis file. The leader's machine and one of its peers did not. The network stood at block N − 1, while 334 blocks of the retired key were confirmed (P90, P91, N64).
In `t-runbooks/03` those blocks became final, and the status called the two stranded standbys healthy.

## Cause

A member saves every block, whatever its genesis file says. So the same two standbys first made up the majority that confirmed a block, and then the one that gave it up.

## Fix

Members tell each other the keys in their files. The leader signs a block only if a majority [is known to take it](B1350-unheard-members-count-as-agreeing.md), [final blocks aside](B1351-files-that-differ-about-final-blocks.md). Otherwise it passes the lead on at block N − 1, and nothing is lost.
If the files change only after block N, the leader stops confirming. While its node has peers it also keeps the lead, so that the operator chooses which blocks stay.
A standby whose file disowns a block at a final height says so (`TestStandbysWhoseGenesisDisownsAFinalBlockSaySo`).

| Option | Why not |
|---|---|
| Go on, and pass the lead 25 s later | It was tried and undone. Two standbys with a file that the network lacked replaced about 200 confirmed blocks (`t-last/01`) |
| Count a standby only if its node has many peers | Until block N is published, a peer with one file acts just as one with the other. The evidence comes after the confirmation |
| Refuse to save a disowned block | A member with an old file would fall behind for good, and Raft would commit the entry later all the same |

## Tests

`TestAGroupConfirmsOnlyBlocksThatTheGenesisOfAMajorityTakes` tries all eight ways to give three members two files. Others are `TestTwoMembersWhoseGenesisFilesDifferWaitForTheThird`, `TestStandbysWhoseNodesHearOnlyEachOtherOustNoLeader`, and `TestALeaderThatMissedARotationYieldsOnlyToAMajorityWhoseNodesHavePeers`, which failed before the fix.

## Cost

The majority's file decides, also if the network lacks it, as in `t-last/01`. Those nodes then stop at block N − 1 until they get it, as after any rotation that they miss.
Two members of three whose files differ wait for the third, until block N is final. A member of `3a3940b7` names no keys, and counts as agreeing. A change of file is heard of within about a second.
