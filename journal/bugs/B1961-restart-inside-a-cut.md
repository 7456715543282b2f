# B1961. A signer's node that restarted inside a cut approved a certificate for a dead branch

**Fixed.** A node no longer counts its peers to approve a certificate: the signers [settle its block first](../settled-finality.md). That replaced the fix and the tests below.

## How it showed

Report `t-fixh/02`. Found by a tester (a model) of the finality fixes, on real processes. A node without pins started with one of its six peers, got old blocks from its member, and approved their tip. Every node halted (P89).

## Cause

[The usual number of peers](B1823-peers-recounted-inside-a-cut.md) is kept only in memory.

## Fix

Until a block has proved that the node has caught up, that number is at least that of the last peers to have joined. Up to eight of those are saved. That left out [the first 10 s](B2140-first-old-blocks-pass-for-new.md).

## Tests

`TestASignersNodeThatRestartsWithoutMostOfItsPeersApprovesNoCertificate` was seen to fail without the fix. The tester's case passes.

## Cost

Peers that left long ago count too. After a restart, a signer's node without pins may need up to four peers to approve a block under a head that is over 10 s old. That ends with the first block that covers its nonce.
A tester (a model) measured that on real processes. With three peers, and four that had left, a standby's node that restarted on a quiet chain refused for as long as no block came (tried for 40 s, in 2 of 2 runs). One block ended that, and the leader's node approved meanwhile.
The refusal said that the peers had been lost since the last block. It now says that former ones count.
One that restarts in a cut with four or more peers is still fooled, however many it had ([B1543](B1543-cut-off-pair-approves.md)).
