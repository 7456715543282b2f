# Where the time goes

[The latest table](tail-on-rented-machines.md#where-the-time-goes) is on a page of its own.

## The question

One machine holds about fifteen real nodes at the peak. So only many machines can say how the lag of 4,000 nodes, and of the peak with a real group, divides among the signer, the network and the node, and why the last nodes are last.

## The method

`tessel-lab` on 251 virtual machines of eight cores, with each node's link and distances emulated. [The report](../docs/lab.md#one-machine) has each node's own times for each step, on corrected clocks, and the last is probed over RPC.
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

## After the first changes

The commit took one round trip, a block's segments [left while it committed](sending-ahead.md), and the state's sweep ran beside its lock. The 4,000 nodes have no group and next to no state, so only the peak was run again.

### On eleven machines

The first question was whether commits still queue, which needs only the signers and a few nodes. The builds `be3dec0a` and `345deb1d` ran in turn, on seeds 7403 to 7405. The near member's machine had up to half of its CPU withheld.

| At the peak, ms | New | Old |
|---|---|---|
| Until the signer released a block | 142, 86, 122 | 150, 154, 135 |
| Until half of the nodes answered | 210, 159, 198 | 250, 251, 223 |
| The wait for the block's bytes after its header | 2, 4, 4 | 32, 35, 28 |
| Tip lag, p99 | **6,842**, 289, **1,290** | 405, 523, 456 |

Neither build's commits queued. In the new one's first run, the near member's save took 60 to 80 ms of a commit's 140 to 185. The tail was that member's node, waiting for its root.

### On 251 machines

One run of each on the same machines, the new build (`9d5ead73`) first, with seed 7406 ([its report](../results/reports/251-peak-timed-after.json)). These were worse machines than before: 16% of the CPU was withheld on average, and a third at the first leader.

| 13 to 31 s, ms | New | Old |
|---|---|---|
| **Tip lag: typical; slowest 1%** | **about 1,000; 3,634** | **about 1,180; 1,686** |
| **The limit: typical; slowest 1%** | **57; 135** | the same |
| *When half, 90% and the last of the nodes* | | |
| The signer had released the block | 841 | 787 |
| had its header | 900, 947, 1,094 | 856, 888, 969 |
| had all of it | 975, 1,042, 2,354 | 1,160, 1,283, 1,675 |
| had saved it | 991, 1,069, 2,558 | 1,174, 1,297, 1,768 |
| answered at it | 1,006, 1,106, 5,891 | 1,176, 1,303, 1,928 |
| *The mean of the first 90%; of the slowest 1%* | | |
| waiting for the signer | **804**; 828 | **807**; 1,094 |
| for the header's flight | 58; 133 | 60; 88 |
| for the rest of the block | 106; **1,258** | 313; 546 |
| for the save | 15; 151 | 12; 85 |
| for the root, and the query | 16; **2,683** | 3; 67 |
| meanwhile computing | 1,193; 6,931 | 1,211; 2,158 |
| queued for a core | 435; 12,214 | 422; 2,243 |
| in fsync | 388; 6,024 | 363; 1,630 |
| its downlink busy; its uplink | 143, 183; 486, 429 | 161, 207; 253, 154 |
| its machine's CPU: busy; withheld | 37%, 14%; 62%, 42% | 37%, 16%; 53%, 33% |
| *The whole run* | | |
| Tip lag: p50; p99 | 343; **6,243** | 726; 1,843 |
| Missing pairs; nodes not live at the end | **492; 2** | 0; 0 |

No promise was broken. **The typical pair gained, and the tail lost.** Under the second leader, whose machine was calm, half of the nodes answered after 227 ms, of which the signer took 146.

What stands in the way, in order:

1. **A starved leader keeps the lead.** Its copies waited 500 to 660 ms to be sent to the members, who then answered in 70 to 290. It signed seven blocks a second. The lead returns to the nearest member, and does not leave a slow one.
   With 124 peers to feed its machine had that queue, and with ten it had none. Whether it lacked CPU or lost packets is not known.
2. **A starved node waited two to three times as long for its roots as before:** 10.6 s against 3.3 on one machine, and 6.6 against 2.7 on another. Both had about 60% of their CPU withheld. [B3740](bugs/B3740-blocks-waited-for-paced-checkpoints.md) is part of that.
3. **One region's eight nodes left the relay** after the failover, and fetched by hash 3 to 10 s late until the peak ended. Their own machines were calm. The simulator shows a like stall, in old and new code alike: [B3760](bugs/B3760-region-taken-for-a-site.md).

### On eleven machines again

With B3740 fixed (`088b1e0d`), in turn with `345deb1d`, on seeds 7410 to 7412. One node's disk was capped at 600 operations a second. In the first two pairs a machine had 36 to 52% of its CPU withheld, and in the last none had.

| ms | New | Old |
|---|---|---|
| Ordinary blocks, p99 | 183, 196, 128 | 282, 244, 173 |
| The peak: until the signer released a block | 53, 43, 41 | 75, 68, 66 |
| until half of the nodes answered | 115, 106, 107 | 138, 144, 132 |
| p99 | **1,735**, 380, 159 | 324, 358, 213 |
| the slowest 1% waited for the root | **1,663**, 51, 7 | 1, 19, 1 |
| After the failover, p99 | 750, 351, 240 | 552, 1,267, 448 |

With CPU to spare the new build met every limit of the scenario, and its p99 of 159 ms was within twice the floor. **A starved node still waited for its roots in one run of three,** so B3740 was not the whole cause.

## After the starved leader and the starved sweep were mended

**The question.** Both faults were found on many machines, and mended on one, where CPU is withheld by a cgroup and no leader has dozens of real peers to feed.
Do the cures hold under a hypervisor, at the peak, with `hosts-peak`'s 100 machines? Eleven cannot say, since their leader never queued.

`2e172054` and `1757ca8f` ran in turn, on seeds 7501 and 7502. The hypervisors withheld 12 to 16% on average, and 60 to 70% of the same seven or so machines in every run.

| 13 to 31 s, ms | New | Old |
|---|---|---|
| Until the signer released a block | 96, 68 | 59, 56 |
| Until half of the nodes answered | 169, 147 | 142, 131 |
| **p99, all machines** | **3,271, 1,061** | **916, 637** |
| the slowest 1% waited for the root | 5,516, 1,170 | 2,402, 922 |
| their machines' CPU withheld | 66%, 59% | 63%, 62% |
| Machines with under a quarter withheld, and the signers' | 74, 73 | 81, 83 |
| **p99 on those** | **319, 255** | **248, 225** |
| p99 on those after the failover, from 37 s | 666, 259 | 3,902, 416 |
| A node's CPU in the whole run, on the calmer half, s | 68.3, 63.6 | 63.7, 60.9 |
| Missing pairs, all on one machine | 306, 0 | 179, 0 |

No promise was broken. **No leader was starved in these runs, so its cure was not put to the test.** In the first new run the near member's machine lost 35% of its CPU, and in the first old one 2%, which explains that release.
**A machine that loses three fifths of its CPU still loses the peak**, in both builds. Its node now says why: `busy-cores`, and `lagging` in applying. The new build also took 5 to 7% more CPU, which [did not repeat on one machine](trial-of-one-node.md).
