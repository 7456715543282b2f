# B44. Liars that churn the only honest peer's inbound slots shut a node out

**Partly open.** A node that cannot be dialled, and whose only honest peer is besieged from hundreds of subnets, now advances in bursts that may be five minutes apart, but need not reach the tip or stay there.
To avoid it, have that peer pin the node, or give the node a second honest bootstrap.

## How it showed

In `scenarios/attacks/besieged-friend.yaml`, 400 liars churn the 96 slots of the victims' only honest peer. A victim could stay at its first block for the whole run.

## Cause

The newest inbound peers were protected by count, so churn cut their stay to a moment. And a newcomer that loses the lottery must race the attackers for one displacement a second.

## Fix

[Guests](../internal/peers/peerset/guests.go). Once in five minutes, a network group is admitted whatever its claim, and no newcomer can evict it for 10 s. Guests hold at most a third of the slots, which is room for 960 groups.
An attacker with more groups than that, or with addresses in the victim's own, makes it a race again.

What was tried besides: refusing newcomers whenever half of the slots held peers younger than 8 s. Four victims of nine then became live, but one still hardly moved, and honest nodes that arrived together were turned away.
The honest peer cannot tell three victims from 400 liars that ask just as they do, so it cannot give them a lasting slot. Shorter gaps between stays are left to try.

## Tests

`TestTheLoserOfTheLotteryGetsAWholeStayUnderSiege` and `TestAGuestIsAdmittedWhenAttackersHaveUsedEveryTurn` hold the fix.
`TestBugLiarsThatChurnTheOnlyHonestPeersSlotsKeepANodeFromTheTip` runs the first case, and is expected to fail: on each of seeds 1 to 3, two of the three victims never become live, and on seed 3 one also stands still for longer than the checker allows.

## Cost

A full node evicts up to three more peers a second while groups that it has not seen keep coming. Not measured on honest networks.

## Review

Someone who did not write the fix read it, and ran no new attack. By reading, a group that says hello while there is room for a guest, and stays only once there is none, evicts a peer without using up its stay or the rate of displacements. That was not tested.
