# Measuring real processes

How the lab gives real nodes a wide-area network, a disk that loses power and a checker, and what went
wrong on the way. The runs are in `d759740e:results/real-machines.md`.

## Links

A transport's congestion control has to feel each lost and queued packet, with no root, for dozens of
nodes on one machine and several on each of hundreds.

| Option | Verdict |
|---|---|
| A UDP proxy between nodes | Not built. Two more system calls and a process switch for each packet, and one process that all traffic waits for |
| The kernel's own shaping | Needs root, and on rented machines it shapes a machine, not each node on it. Kept for TCP and as a check, as `--bare` |
| A wrapper of the node's socket | Chosen. The sender works out when a packet would arrive and sends it at once with that time; the receiver holds it. One timer for a packet, and a sender that is scheduled late adds nothing |

The check, on the same 48 two-core machines, one node each, tip-48 with 25 blocks, `28023a9`, seed 1:

| Links | Transport | p50, ms | p99, ms | Copies | CPU a block, ms |
|---|---|---|---|---|---|
| simulated | | 260 | 378 | 1.213 | |
| the wrapper | QUIC | 241 | 364 | 1.201 | 157 |
| shaped outside the node | QUIC, twice | 240, 257 | 427, 433 | 1.209, 1.208 | 156, 160 |
| shaped outside the node | TCP, BBR | 294 | 487 | 1.151 without headers | 88 |
| shaped outside the node | TCP, cubic | 233 | 472 | 1.142 without headers | 86 |

The medians and the bytes agree. **The wrapper's p99 is 15% kinder** than that of the outside shaping. We
did not find out why; the other's queue depth and burst rules are unknown to us. So read a p99 from the wrapper or the
simulator as up to a sixth too low.

**QUIC or TCP at the tip.** QUIC's tail is 10% shorter, and TCP takes little more than half of the CPU. With about 5%
added for its headers, TCP's copies are the same. We had expected cubic to do far worse than BBR, since it
restarts slow start after each 2 s gap. It did not: a block comes over some thirty connections, each carrying little more
than one initial window. These are single runs. QUIC stays first, and a node that has only TCP loses little.

Emulated addresses turned out to matter as much as emulated links. Hosts of one provider share a /16, so with
real addresses every node is in one network group. With emulated ones a run on many hosts has the plan's subnets, and
a poisoned address cannot be dialled at all.

## One chain on many hosts

Every answer has to be checked, and no host may take commands from another. Shipping answers to one checker
is too much: 1,000 nodes at 50 queries a second make 6 million in two minutes. Shipping blocks to each checker puts
the lab's traffic on the network that is being measured. So each host signs the whole chain itself. Ed25519 is
deterministic and a header carries its scheduled time, so all get the same hashes. It costs a host about as much as one more node,
spent in the quiet half of each interval. A record is 1 KB for a node and 35 blocks.

The price showed at once: in one rehearsal a host was given a start time 10 s off, signed another chain, and
its checker accused all 16 of its nodes of adopting blocks that were never signed. Merging now refuses such records.

## Wrong guesses

- **"A node takes a tenth of a core, so four fit on one."** Every node decodes, saves and hashes the same block within
  the same 100 ms. With hosts only 18% busy (2 nodes a core) the median was 302 ms against 219 simulated, and at 32% busy
  (4 a core) it was 509. Hence the report's warning looks at how long tasks wait for a core, not only at how busy a host is,
  and the large runs have a core for each node where they can.
- **"The herd's collapse is the node's."** At 2 nodes a core, 25 returning nodes and a 20-block reorg took bystanders to
  a p99 of 5 s when each machine's tunnel was full, and 40 s on slower machines whose cores were. At a core each the same scenario met its limits.
  One part was the node's: after the tunnels had drained, lag stayed above 1.5 s for a minute, because the relay had talked its
  estimates down and was slow to raise them.
- **"Machines of one kind are alike."** The same node took 155 ms of CPU a block on one set of machines and 227 on the next.
- **"No status change means no block data."** The checker accused five GossipSub nodes of refusing queries for over 10 s
  without data. Whole blocks were reaching them beyond a gap, which moves no saved height. It is now told of those.

## Real machines against the simulator

| Run | Nodes a core | Real p50 / p99, ms | Simulated | Why they differ |
|---|---|---|---|---|
| 1,000 at the tip | 1 | 270 / 378 | 267 / 399 | They do not |
| 1,000 at the tip | 2 | 422 / 589 | 266 / 393 | Waiting for cores. The header arrives as early (66 ms against 65); from a whole block to an answer takes 95 ms, against 20 with a core each |
| 4,000 at the tip | 4 | 699 / 1,010 | 283 / 412 | The same: 254 ms from a whole block to an answer. We could not get a core for each node |
| 30% Sybils | 1 | 443 / 564 | 507 / 622 | Within 15%; not looked into |
| Reorg recovery in the herd | 1 | 11.3 s | 6.0 s | The branch was validated only after it had all come ([reorg.md](reorg.md)), and repair fed the backlog ([herd.md](herd.md)) |

## What the checker found on real processes

In its first 150 s of mixed faults, a node started from a checkpoint sat for 80 s with its whole snapshot fetched, and after
a power cut its saved headers fell from 352 to 200 and were requested again. Both were one bug: a first chunk was accepted before
its block was linked to the checkpoint.
