# B41. A node without UDP on a thin uplink fell behind for good

**Partly open.** A node without UDP whose uplink narrows to 0.3 Mbit/s is sometimes 8 s behind for a while. With runs of large blocks and only far peers, one is 6 to 9 s behind in each run. A steady 1 Mbit/s up and a near peer avoid it.

Kind: behind. Promise: 5: P42.

[The budget for upkeep](../upkeep.md) has the latest figures. The rest of this page is from before [the modes were deleted](../one-relay.md).

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

In `scenarios/thin/no-udp.yaml` four nodes have 3.7 times the chain's rate down, and 0.3 Mbit/s up. They were up to 37 s behind. So were some in world 9041.

## Cause

Acknowledgements, reports and control messages for dozens of connections came to 543 kbit/s. Once they overflow the uplink, every stream backs off, and the node cannot even unsubscribe. Its peers then drop it as silent.

## Fix

A node with only TCP turns [lean](B38-thin-uplinks.md), and asks for no more than 1.5 s of the chain at once. Its blocks then come over one or two connections.

- It does so once it has been late for 1.5 s ([B295](B295-lean-after-an-outage.md)), and also after 20 s if its uplink has not shown that it carries the chain's rate.
- With blocks of over 256 KB it does so only if it is late, since one lossy stream brings those later than the relay does. It returns once both its links have shown room. [B780](B780-lean-over-far-streams.md) has the later rules.
- While its uplink is in doubt, only the time in which it is behind counts towards trying the relay again ([B296](B296-seldom-on-time.md)).

Tried, and dropped: waiting for 5 s of lateness, or even for a lag of 1.5 s, which left it 16 to 28 s behind when its uplink narrowed; trying the relay again after 15 s, which put it 9 s behind; and nearer feeders for large blocks.

## Tests

The unit tests of these rules were deleted with the modes. `no-udp` in `steady.TestNodesReachTheTipAndStayThereWithoutUDP` passes, and `narrowing` and `no-udp-large` may fail. The last runs for 150 s, like `no-udp`, and in five seeds of eight its nodes were then still catching up.
Simulated, with the worst lag in the last minute:

| Scenario | Before | Now |
|---|---|---|
| `no-udp` | 37 s | 1.7 to 2.3 s on 4 seeds |
| `narrowing` | 23 to 28 s | 1.7 to 5.2 s on 11 seeds that were not tuned on, and 10.8 on a twelfth |
| `no-udp-large` | 123 and 140 s | 5.2, 51 and 29 s on seeds 1 to 3. Run for 240 s, 4.0 to 8.4 s on 6 seeds, of which 2 failed |

World 9041 may fail in `TestNodesOfWorld9041ReachTheTipAndStayThere`, by one node at 6.1 to 7.7 s, where six were up to 16 s behind. That node's uplink falls from 57 Mbit/s to 1.9, and to 0.09 for 1.1 s in every 2.8.

Since B780 and [B781](B781-answers-behind-chunks.md), `no-udp-large` was 1.6 to 2.8 s behind in three draws of six, and in the others one node was still catching up.
`TestNodesWithoutUDPStayAtTheTipWhenTheirDownlinksNarrow` may fail, by 6 to 8 s. It is world 770098 in small: a node in the relay cannot see that its downlink is full, so it leaves only when it is over 4 s late.
Worlds 770020 and 770031 have the runs of large blocks. There a far feeder takes 3 to 8 s over one block, the near ones are too busy to invite, and a node that turned lean at its start does not return.

That is most of what still fails in worlds 770018, 770058 and 770097, and a third in 770001. `TestNodesWithoutUDPStayAtTheTipInRunsOfLargeBlocks` has it in small, and is expected to fail: all six such nodes did in three takes, by 11 to 16 s.
A lean node sends too little to show its uplink, which it must do to return. In 770097 eight far feeders brought two nodes 4 Mbit/s of a chain of 5.3, and in 770008 on 30 nodes one got 30 of 62.
Tried, in single runs, and dropped: one return without that proof, which helped one node of three in 770001 on 60 nodes; and B40's rule for these nodes too, with which 27 nodes of `bursts` failed in place of 16, though by 12 s in place of 18.

## Cost

Such a node is a second or two behind, and pushes chunks to nobody. That now includes some with wide uplinks that had no children to show it by: in world 9041 about 17 of 213 nodes are lean, where 6 were.
They stay so for as long as it works. Nothing changes for a chain of under 1.5 Mbit/s while the node is on time.

## Review

Someone who did not write the first form of the fix read it, and found no fault of its own.

Another reviewed the later rules, and broke two: see [B295](B295-lean-after-an-outage.md) and [B296](B296-seldom-on-time.md).
`no-udp-large` had been lengthened from 150 s to 240 s after it failed, which hid the slow start. It is back at 150 s. It then fails on two seeds of three, so its mark is true.
World 9041 passed on some draws and failed on others, so its mark is true too. On its first draw, after the change for [B297](B297-false-launch.md), one node was about 40 s behind, with and without B295's fix.
Before that change, and on two other draws, none was over 7 s behind. That has not been traced: later fixes drew the run anew, and the worst was then 8.9 s, at the node whose uplink cuts out.
The rule of 20 s also takes nodes with wide links that were on time. Among 60 such nodes without UDP and with blocks of 450 KB it took two, and the worst lag was 0.3 to 2.9 s on four seeds, and once 5.3 s. In the relay it is 0.5 s.
