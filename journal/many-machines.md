# The harder target on many machines

## The questions

One machine of 32 cores holds about fifteen real nodes at the peak, and about fifty on the brief's chain. That leaves these.

1. Does the relay hold the peak among real processes on separate machines, with two racks, the real group of signers, and the leader losing power?
   The simulator has no group, and its costs are a model. A rehearsal on 15 machines of eight cores first shows whether the machines' own network can carry it. The answer needs 100.
2. On 1,000 real nodes, do copies stay near 1.3, and do 30% Sybils that turn during a reorg, or 200 nodes that rejoin through one, still take 59 and 26 s?
   The last runs had ten nodes on eight cores and were short of CPU.
3. Do 4,000 real nodes find each other from three addresses, and hold 400 ms at 1.3 copies?

## A real group in the lab

Each host used to sign the whole chain for itself. A real leader picks times, challenges and attempts, so no host can foresee its headers.
Members now run inside their nodes' processes, and hosts read the headers from the members' hosts. The contents of a block depend only on its slot, so any member can take over.
The price is that the checker has only headers. It checks answers against their proofs, and not against a replay.

**Racks.** Only the traffic between two sites could be capped, so a rack's link could not be shared among six regions.
Each node's own link and its distances were therefore emulated, and the machines formed three sites: two racks and the rest. A rack had 750 Mbit/s to the rest and 250 to the other rack.
The three signers were outside those caps, and the paths between their own nodes were delayed twice. A gateway process for each rack was not built, since one machine's tunnel cannot carry a gigabit of small packets.

**The power cut** ends the process at once and takes back its unsynced writes. Its kernel lives on, so the other members' TCP connections are closed and do not go silent.

## Every run

Lags are p99 in ms, from the header's time, so they include the group's commit.

| Machines | Build | Seed | Ordinary | First 3 s of the peak | The peak | First 4.5 s of the new leader | The rest | Copies |
|---|---|---|---|---|---|---|---|---|
| 15, with no caps | before the fix below | 5001 | 127 | 207 | 201 | 876 | 430 | 1.20 |
| 15, own sockets, hardly any delay | with it | 5002 | 56 | 112 | 103 | 470 | 353 | 1.21 |
| 100 | before | 5011 | 181 | 543 | 298 | **23,703** | 6,103 | 1.22 |
| 100 | with it | 5011 | 177 | 503 | 299 | 1,736 | 487 | 1.21 |
| 100, own sockets, 90 ms on most paths, 0.1% loss, 300 Mbit/s | with it | 5012 | 149 | 1,094 | 430 | 1,424 | 628 | 1.23 |
| 100 | `1633fb43`: the group sends datagrams | 5013 | 179 | 578 | 601 | 1,107, after a gap of 4.6 s | 985 | 1.22 |
| 100 | the same | 5014 | 240 | 1,305 | 649 | 1,666 | 2,186 | 1.24 |
| 100 | `4a8f613d`: lost datagrams are repaired | 5015 | 180 | 775 | 1,007 | 887 | 656 | 1.21 |
| 100 | the same | 5016 | 172 | 560 | 387 | 945 | 388 | 1.21 |
| 100 | the same | 5017 | 173 | 590 | 903 | 768 | 584 | 1.22 |
| Simulated, with no group | | 5011; 5012 | 149; 144 | 431; 436 | 222; 219 | 529; 541 | 226; 221 | 1.21 |

Of the 100 machines, 11 to 23 were short of CPU. No run missed a block or broke a promise.
The last two builds each had other machines, some of them older, so the builds cannot be compared closely. The earlier builds' TCP also had packets of 60,000 bytes, which no real path would give it.

| 1,000 nodes on 167 machines | Commit, seed | In calm | On the new chain, s: median; last | Copies | CPU a block, ms |
|---|---|---|---|---|---|
| `hosts-betrayal` | `6b343453`, 5021 | 347 to 366 | 10.8; 23.6 | 1.32 | 347 |
| | `b71f9614`, 5023 | 342 to 345 | 9.3; 23.5 | 1.31 | 258 |
| `hosts-herd`, the bystanders | `6b343453`, 5022 | 381 | 4.6; 6.4 | 1.26 | 258 |
| | `b71f9614`, 5024 | 375 | 4.7; 9.7 | 1.27 | 226 |

Nearly all of those machines were short of CPU. Their hypervisors withheld a tenth of it on average, and 60% from the worst.
About 2 s of each reorg is the lab handing over 21 blocks one by one. The herd's worst node missed its 16.9 s both times, with 17.4 and 21.3.

4,000 nodes ran once, on 250 machines. [The results](../results/network.md#1000-and-4000-real-nodes) have the figures.

## What they showed

**A new leader's first block had no segments.** A leader at the peak nearly always dies with a block that the others hold and its node has not published.
Its successor committed that block and handed it over whole. Nodes waited 3.5 s for chunks that did not exist, and then fetched it hop by hop, while forty more blocks queued behind it.
This was also the 4 s that [eight real nodes had shown](lying-to-the-relay.md#on-real-processes), where the lab's own signer raced with its move and did the same.

| Option | |
|---|---|
| Put the segments in the journal | Changes its format, and adds to every commit |
| Sign new segments under the same attempt | Their time would differ, so chunks from the two leaders could not be combined |
| Make the attempt a hash that reveals the segments' time | Chosen. The successor signs the very same segments again. It took 23.7 s to 1.7, in one run each. It does not cover streamed blocks |

**The rest of the failover was the group's transport.** The link between two standbys is idle, so the new leader's first eight commits took 750 to 840 ms in TCP's slow start, and left in one burst.

**The betrayal's tail.** The last three nodes had 50 Mbit/s, and two shared a machine. For 10 s they took in a quarter of their link's rate, and had most of the branch in parts.
After 15 s they gave up on the relay, and fetched as much as the whole branch again by hash. That is the likely cause of the earlier 59 s too: a shortage of CPU carries a node past that deadline, and it then starts over.
Keeping chunks for 20 s did not shorten the tail. In the second run the last node had 1 Gbit/s, and was not traced.

**Datagrams cured the slow start, and brought a fault of their own.** A new leader's first commits fell to about 150 ms. But these machines' tunnels pass small packets slowly and unevenly.
A lost parcel ended Raft's pipeline, until [members could ask for the missing pieces](group-speed.md). That is the likely cause of the stalls at `1633fb43`.

**Real against simulated, at the peak.** The simulator's 222 ms has no group, whose commits took 72 ms at the median in the runs that gave 298 and 299. That is about the whole difference.

## What is left

- **The peak's p99 is not held reliably.** On seed 5015, two nodes on machines that were 72 and 81% busy were up to 2.6 s late, while p90 stayed near 240 ms. On 5017 the leader's commits took 176 ms at the median and 435 at p90, for no known reason.
- A new leader's first blocks take about 450 ms to reach the median node, though they commit in 150.
- After a betrayal, a few nodes take over twice as long as the rest.
- 4,000 nodes at half a core each miss 400 ms. Whether they would meet it with enough CPU is likely, and not shown.
- The simulator still has [its old costs](cheaper-packets.md), and was not run beside the runs of 1,000 and 4,000.
- Not run: the peak on a large state, the shipped program in these scenarios, a leader whose machine goes silent, and `d759740e` or GossipSub on the same machines.
