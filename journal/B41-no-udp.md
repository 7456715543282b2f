# B41. A node without UDP on a thin uplink fell behind for good

**Partly open.** It now recovers. But when its uplink narrows, it is first up to 17 s behind, and refuses queries for up to half a minute. The same may happen briefly when it tries the relay again.
With blocks of over 512 KB it does not turn lean, and is not helped. Allowing UDP, or 1 Mbit/s up, avoids it.

## How it showed

In `scenarios/thin/no-udp.yaml` four nodes have 3.7 times the chain's rate down, and 0.3 Mbit/s up. They were up to 37 s behind. So were some in world 9041.

## Cause

Acknowledgements, reports and control messages for dozens of connections came to 543 kbit/s.

## Fix

A late node with only TCP turns [lean](B38-thin-uplinks.md), and asks for no more than 1.5 s of the chain at once. Its blocks then come over one or two connections.

Tried, and dropped: the same for large blocks, which one lossy stream brings later than the relay does; and trying the relay again after 15 s, which put the node 9 s behind.

## Tests

`no-udp` in `TestBugNodesReachTheTipAndStayThere` passes. Simulated, with the worst lag in the last minute:

| Scenario | Before | Seed 1 | Seeds 201 and 202, not tuned on |
|---|---|---|---|
| `no-udp` | 37 s | 1.0 | 1.7, 1.7 |

World 9041, in which uplinks narrow during the judged minute, is expected to fail in `TestBugNodesOfRandomWorldsReachTheTipAndStayThere`. Six nodes fail, against four before, but they now come back.

## Cost

Such a node stays out of the relay for at least 16 minutes, and pushes chunks to nobody meanwhile.

## Review

Someone who did not write the fix read it, and found no fault of its own. Simulated, `no-udp` passed on 4 seeds and 6 takes of seed 1, at 0.6 to 2.8 s.
