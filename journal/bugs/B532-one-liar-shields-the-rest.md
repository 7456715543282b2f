# B532. One liar could shield every other peer that failed

## How it showed

Found by a tester of the fix of [B237](B237-restarted-publisher.md), which had brought it in. It was shown by a unit test among scripted peers only, and on no real process.

A liar delivered 1,000 bytes every 2 s, and failed every second. Seven other peers delivered nothing and failed every 30 s. All seven still had their random slots after five minutes. Without the liar, all went.

## Cause

The review of random slots, and the eviction of inbound peers, took the peer with the worst score, and asked only of that one whether it was failing. Since B237 the six best suppliers never are, whatever their score.

## Fix

Both take the worst of those that are failing (`worstFailing` in `peerset/judge.go`). So no exempt peer hides another, be it a main supplier or one of the six. Near slots already looked at every peer.

## Tests

`TestASupplierThatFailsMostDoesNotShieldRandomPeersThatFail` and `TestASupplierThatFailsMostDoesNotShieldAnInboundPeerThatFails` in `peerset` fail without the fix. In the tester's case none of the seven is left.

## Cost

A peer that is failing by its run of failures now goes even if another, which is not failing, has a worse score. No format or protocol has changed.

## Review

Someone who did not write the fix read it, and saw both tests fail when only the worst of all is asked. No existing test was changed. Nothing more was found, and no real process was attacked.
