# B278. Peers that kept an uplink full with headers kept all recent blocks from the others

## How it showed

Found by a reviewer of the fix of B45.

In a new attack on the fix of [B45](B45-drained-friend.md). Thirty peers that kept their identities asked a node with 4 Mbit/s for headers and blocks, with 16 kbit/s each. Its victim, which had no other honest peer, was told "busy" at every request except while it happened to be senior. It got 7 blocks in three minutes (simulated).

## Cause

A request for a block that is not final waits until the uplink is no longer full, and is then refused. Headers and final blocks do not wait, so they could keep it full for good. Seniority helps only while peers come and go.

## Fix

A peer that is turned away [is owed](../../internal/sync/serve/arrears.go) an equal share of the bytes of those other answers. While that comes to 256 KiB, its requests do not wait. Where all ask for recent blocks, nothing is owed, and a herd is still served a few at a time.

## Tests

`TestPeersThatKeepAnUplinkFullWithOldBlocksLeaveOthersAShare`. In the first case the victim now gets its first block after about a minute, and then one of 100 KB in every 12 s, which is over half of an equal share (simulated, two seeds). Among 70 such peers it got its first after two and a half minutes.

## Cost

A full uplink that also serves much history has more answers under way. Not measured. A link that several nodes share is not covered.

## Review

Someone who did not write the fix got round it with reads in place of bytes, which is [B311](B311-reads-that-look-like-a-full-uplink.md). By reading, a peer that is owed 256 KiB can begin a few larger answers before it is charged, and shed that debt by dialling again. That was not tried.
