# B1063. A new node beside a cut-off standby went live with old finality

## How it showed

Report `t-signers/01`. Found by a tester (a model) on real processes. A standby's node and one peer were cut off from the other nodes. A node that started there answered `finalized` from block 15, though block 63 was final before its start. The fix of [B1054](B1054-no-proof-beyond-a-cut.md) caused it, and no release had it.

## Cause

A challenge names its node's finality. The leader took a standby's if that node heard any peer, which does not show that it hears certificates.

## Fix

An offer carries the height of a certificate that the node had saved before it made the challenge. The leader takes it only if its own node knows of nothing higher.
A member hands its node another member's certificate whenever it has lacked that for a second, with or without peers.

Comparing with the leader's finality at the start of the wait would always end the wait. It was rejected, since a later challenge covers later nonces too.

## Tests

`TestAStandbysChallengeIsTakenOnlyWithTheLeadersFinality` and `TestAMemberWhoseNodeIsCutOffWithAPeerStillForgetsFinalBlocks` were seen to fail without the fix.

## Cost

A node beyond such a cut goes live only in a gap of about 5 s between certificates, so B1054 is partly open again.
