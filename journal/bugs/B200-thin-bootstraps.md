# B200. When a whole network starts at once, thin bootstraps leave some nodes without a peer

**Partly open.** If hundreds of nodes start at once, and the few that listen are all thin, one in twenty-five is not live for 30 to 60 s. Give them a listener with a wide uplink as a bootstrap.

Kind: behind. Promise: 5: P41.

If some hundreds of nodes start together, and all their bootstraps have about 1 Mbit/s up, some have no peer for up to a minute, and refuse queries meanwhile. They then reach the tip and stay there.
One bootstrap with a wide uplink should avoid it, and so should starting the nodes over a minute.

The fix below has been deleted with its test. With [one search](../one-search.md#the-launch) it gained nothing, and about a third as many nodes are slow to start.

## Visits that are refused

A later trace of world 9186 found nodes with no peer at all for up to 55 s. A crowded bootstrap refuses most handshakes, and a node that was alone then backed off to one visit in 15 s, while nodes that had peers went on dialling.

After a prompt refusal the gap now starts at 1 s and grows eight times more slowly, to the same 15 s. A dial that goes unanswered backs off as before, so a bootstrap whose link is overloaded gets no more dials than it did. One that refuses gets up to eight times as many, in a node's first six minutes.

In one simulated run each, 33 nodes had no peer after 23 s before the change. With a first form of it, which kept the gap at 1 s, 3 had none, and nine failed visits in ten were refusals.
`peerset.TestANodeWithNoPeersSoonReturnsToABootstrapThatWasBusy` was seen to fail without the fix. `TestBootstrapsThatKeepRefusingAreDialledEverLess` bounds its cost.

## How it showed

Found by the work on B38, in simulation.

In world 9186, 38 to 48 of 262 nodes were not yet at the tip 40 s after the start. In world 9171 a few had no peer for 36 s. Both are simulated, and were first put down to [B38](B38-thin-uplinks.md).

## Cause

A bootstrap is the first address that anybody knows, so it got dozens of peers, and served them as if it had the 25 Mbit/s that it first guesses. One in world 9186 offered 3.5 Mbit/s to a link of 1.3 for 20 s.
Its handshakes and addresses were lost among the rest. A node that is alone waits up to 30 s for a hello, and up to 15 s between visits, so that thousands do not knock the bootstraps over.

## Fix

A node that has visitors from 16 subnets within 30 s of its start keeps only four inbound slots for that long, if it has found other listeners and has not measured 30 Mbit/s.

Not tried: sending less until the uplink has been measured, which would slow every start; and sharing only addresses that have answered, of which there are few at a launch. Four in five of those that a late node learns are behind NAT.

## Attempts at `96fdad9a`

World 9186 now passes `lab/steady` in two simulated takes of two. Its last node was live after 33 and 37 s, and only two nodes and one took over 30 s. One that was traced had three peers and no block after 31 s.

Tried, and dropped: a node that is alone, and whose visits go unanswered, visits every 5 s in place of 15. The last was then live after 33 and 35 s, but four and five took over 30 s.

## Tests

The rule's test was deleted with it. In world 9171 no node was then late for this reason, in three runs.
World 9186 still fails, by 12 to 36 nodes in three runs, and may in `steady.TestNodesOfWorld9186ReachTheTipAndStayThere`. So the gain there is not certain.

In a later run of it, 20 nodes were first live over 40 s after the start, the last after 61 s. Of four that were traced, three had 3 to 10 peers, and all four were refused or evicted by full listeners. Three had peers go silent.
So what is left there may be the shortage of listeners, of which there are about 47 with 1.3 Mbit/s each, more than the bootstraps.

Tried for that, and dropped: in its first minute, a node with six peers left its empty slots for 5 s after each full listener, even with a stale tip. 22 nodes of world 9186 were then late, against 14 without it, in one simulated run each.
In both every node was live at some time in the last minute.

## Cost

Visits from sixteen subnets make any node that has just started, and has not measured a wide uplink, shed inbound peers until it is 30 s old. Its outbound peers, its guests and its most useful inbound peer stay.
That includes a publisher with under 240 Mbit/s up, which counts an eighth of it, and a bootstrap that restarts in a running network.

## Review

Someone who did not write the fix attacked it, and broke it: see [B297](B297-false-launch.md). World 9186 was not run again.
