# B275. Some nodes that needed a besieged listener never got their turn in its queue

## How it showed

Found by a reviewer of the fix of B44.

By reading the fix of [B44](B44-besieged-friend.md), and then among scripted peers.

1. A publisher was never told when to come back, and if it came it did not stay. Yet a bootstrap that lacks its blocks holds up the whole network.
2. A node at the tip that dialled the only holder of some history did not say that it was starved. Nor did one whose head had grown old too gently to look stale. Before the queue, any caller had a stay in five minutes.
3. Of three honest nodes at one IP address, two handed the seat back and forth, and the third had none in ten minutes.
4. Each place that came free in a full queue went to whoever asked first.

## Cause

The queue was built for a node that is behind, with a stale tip, at an address of its own.

## Fix

A listener names a time whenever the two heads differ, or the caller has come for history. An appointment keeps the purpose of its dial. Dials for history, and feelers of a node with an old head, say that they are starved.
The nodes of one host draw lots, and so do all callers for the last place in a full queue.

So there is no race left that speed can win. But an attacker at the node's own address, or in over 16,384 groups, has as many lots as it can make handshakes during a draw. The listener cannot tell those from as many honest nodes.

## Tests

`peerset/siege_test.go` has each case, and each failed before. None was tried on whole nodes.

## Cost

Full archives seat more guests. Not measured.

## Review

Someone who did not write the fix read the draws, and found no way to improve a lot but those named above. For a listener that is no bootstrap, a lost draw counts as a broken appointment; see [B310](B310-appointments-with-a-stranger.md). No new attack was run.
