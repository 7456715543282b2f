# B1961. A signer's node that restarted inside a cut approved a certificate for a dead branch

## How it showed

Report `t-fixh/02`. Found by a tester (a model) of the finality fixes, on real processes. A node without pins started with one of its six peers, got old blocks from its member, and approved their tip. Every node halted (P89).

## Cause

[The usual number of peers](B1823-peers-recounted-inside-a-cut.md) is kept only in memory.

## Fix

Until a block has proved that the node has caught up, that number is at least that of the last peers to have joined. Up to eight of those are saved.

## Tests

`TestASignersNodeThatRestartsWithoutMostOfItsPeersApprovesNoCertificate` was seen to fail without the fix. The tester's case passes.

## Cost

Peers that left long ago count too. After a restart, a signer's node without pins may need up to four peers to approve a block under a head that is over 10 s old. That ends with the first block that covers its nonce.
One that restarts in a cut with four or more peers is still fooled, however many it had ([B1543](B1543-cut-off-pair-approves.md)).
