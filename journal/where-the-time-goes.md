# Where the time goes

## The question

One machine holds about fifteen real nodes at the peak. So only many machines can say how the lag of 4,000 nodes, and of the peak with a real group, divides among the signer, the network and the node, and why the last nodes are last.

## The method

`tessel-lab` on 251 virtual machines of eight cores, with each node's link and distances emulated. [The report](../docs/real-processes.md#one-machine) has each node's own times for each step, on corrected clocks, and the last is probed over RPC.
A phase's figures are those of the median block. What a process did meanwhile comes from the kernel's scheduler, the time in fsync and the bytes on its link. Those are sums over threads and include other blocks' work, so they can exceed the lag.

**The limit** is the floor of each pair: the direct flight from the sequencer, and the block's bytes through the narrowest link on the way. It allows nothing for relaying, saving or the root.

**The size.** The machines had 2,008 cores, of 2,048 that could be had. That holds all 4,000 nodes on the brief's chain, sixteen to a machine. The peak needs a machine for each node, so it had 251.
All states began empty; a cold state is measured [on one node](../results/one-node.md). The hypervisors withheld 8 to 10% of the CPU on average, and the machines' traffic went through tunnels that use their cores.

## Before the work on speed

One run of each ([4,000](../results/reports/4000-timed-before.json), [the peak](../results/reports/251-peak-timed-before.json)), with the node and the signers of `345deb1d`, but for two small fixes. Times are ms from the signing. No block was missed, and no promise broken.

| | 4,000 nodes, a full block every 2 s, no group (`hosts-4000`, seed 7401, 40 blocks) | 251 nodes, the peak, a real group (`hosts-peak`, seed 7402, 13 to 31 s) |
|---|---|---|
| **Tip lag: typical; slowest 1%** | **323; 739** | **about 1,000; 1,408** |
| **The limit: typical; slowest 1%** | **129; 275** | **57; 135** |
| *When half, 90% and the last of the nodes* | | |
| The signer had released the block | 24 | 806 |
| had its header | 106, 162, 357 | 864, 897, 1,075 |
| had all of it | 292, 367, 923 | 988, 1,068, 1,347 |
| had saved it | 314, 400, 1,058 | 996, 1,077, 1,553 |
| answered at it | 320, 416, 1,067 | 997, 1,079, 6,571 |
| could have, at the limit | 129, 213, 275 | 57, 92, 135 |
| The long tail, from 90% to the last | 651 | 5,492 |
| *The mean of the first 90%; of the slowest 1%* | | |
| Lag | 318; 959 | 898; 3,595 |
| waiting for the signer | 25; 25 | **729**; 905 |
| for the header's flight | 87; 149 | 52; 171 |
| for the rest of the block | **176**; **488** | 107; 225 |
| for the save | 23; 221 | 8; 163 |
| for the root, and the query | 6; 76 | 2; **2,131** |
| meanwhile computing | 74; 146 | 878; 6,266 |
| queued for a core | **352**; **1,982** | 244; **12,301** |
| in fsync | 12; 269 | 219; 8,158 |
| its downlink busy; its uplink | 111, 64; 124, 14 | 139, 176; 621, 83 |
| its machine's CPU: busy; withheld | 29%, 7%; **60%, 37%** | 28%, 9%; **61%, 42%** |
| its own limit | 143; 144 | 51; 55 |

**Most nodes wait, and at the peak they wait for the signer.** It took 81% of the lag there. A commit of 128 KiB took 67 to 92 ms, where the near member was 20 ms away. One of a full block took 170 ms for five seconds, and then 700 to 1,000, so the signer fell 2.6 s behind.
The run does not say which queue that was. The near member's machine was the slower of the two, and 59% busy.

**On the brief's chain the wait is for the block's bytes.** The downlink was busy for 111 of those 176 ms. The rest is relaying on machines whose sixteen nodes all want a core at the same moment.

**The last were last because of slower machines, and not distance or more work.** Their limit is the same as everyone's, but their hypervisors withheld two fifths of the CPU. At the peak one such node could not apply ten blocks a second, and fell 19 s behind.
A node's work cannot be moved to another, so the only cure is less CPU for each block: 161 ms on the brief's chain here, and 94 at the peak.

So the order of work is the commit, then the node's CPU, and the relay last.

## After it

The first question is whether commits still queue at the peak on real machines, and in which step. On one machine they do not. That needs only the three signers and a few nodes, so a cluster of twelve comes before the large one.
