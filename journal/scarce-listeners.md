# When nearly everyone is behind NAT

**Decision.** A wide uplink opens more inbound slots, and a node that is well supplied stops fighting for them.

## The problem

With half of all nodes behind NAT, lag hardly moves. With 85% it was seconds, and that share is not unusual on public networks.
We had taken it for a shortage of uplink, since the reachable nodes must send nearly seven copies each.

It was not. The reachable gigabit nodes were sending for only 170 ms of each block. The slowest nodes were those with 4 to 8 peers, where the mean was 16:
every listener's 96 slots were taken. Each node still wanted 28, so the slowest were dialling ten times a second and joining twice a second,
each time by evicting someone who then did the same. Every eviction also cuts a branch from the relay's trees.

## Options

Simulated, 800 nodes on the reference network, 8 blocks after 60 s, seed 1, on top of 8c728b9. p50 / p99 in ms, and copies.

| Behind NAT | 75% | 85% | 92% |
|---|---|---|---|
| As it was | 329 / 449, 1.32 | 463 / 1,396, 1.43 | 959 / 8,048, and 28 pairs missing |
| A slot for each 2.5 Mbit/s of measured uplink, from 96 to 288 | 309 / 380, 1.27 | 452 / 845, 1.38 | 834 / 3,636, and 17 missing |
| **and a node that finds a listener full waits, by the cube of its suppliers** | 309 / 389, 1.28 | **447 / 657, 1.29** | **834 / 2,155**, none missing |

The wait counts only outbound peers that have just delivered, and ends when the tip is stale or many peers fail together, so a false "full" cannot slow an escape.
A source keeps 96 slots whatever its link: its upload is the first thing to run out.

Hole punching would bring in the uplinks of the other 85%, which are nearly idle. It [was built later](hole-punching.md).

## What it costs

Sybils take the new slots too, and the lab's attackers now send more at wide nodes. `sybil-30`, 600 nodes, six seeds each: p99 397 to 418 ms before and 398 to 423 after,
with 1.52 copies in place of 1.49. One run with the wider slots and the old attackers gave 556, because only 70 different stripes got past the source's first hop. `tip-home` did not move (410 to 419 ms, three seeds).

A gigabit node in such a network sends 20 copies of each block, and pays for them in CPU.
