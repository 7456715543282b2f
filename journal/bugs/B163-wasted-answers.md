# B163. Pauses for a slow disk threw away a third of a thin link

## How it showed

Found by the swarm.

In streamed swarm seed 33000488, a node on 1 Mbit/s with an fsync of 200 ms withdrew about eight half-received blocks every 20 s, and kept 62 KB/s (simulated).

## Cause

Since the fix of B61, a pause withdraws old requests, in case they were sized for a rate that their peer no longer has. On a thin link every request is old before it ends.

## Fix

The answer that is arriving is left alone if it is one block, or of the least size that is ever asked for. The node of that seed now keeps about 80 KB/s.

The seed still failed, since its node was paused for two fifths of the time. See [B164](B164-slow-disk-thin-link.md).

## Tests

`TestPausesWasteNoAnswersOnAThinLink`.

## Cost

One more block from each peer at work may arrive during a pause.

## Review

Someone who did not write the fix read it, and took it out; its test then failed. No new attack was run, and no break was found. The seed was run again and still failed, which became [B164](B164-slow-disk-thin-link.md).
