# A herd that feeds itself

Two hundred nodes need 2.3 GB that three archives hold. Figures are simulated unless they say otherwise; runs are in `d759740e:results/sync.md`.

## The archive hands out each block once

"Ask archives last" is not enough. All two hundred want the same next block at the same moment, when nobody else has it, so every archive's neighbour takes its own copy.
And before [detours](history-in-datagrams.md) one lossy connection carried 5 to 20 Mbit/s, so no single leader could draw the history fast enough for the rest.

So an archive that has lately sent a final block answers "shared", with the next height that it has sent nobody. Its neighbours draw different blocks side by side, and swap.
An asker that gets under 768 KB/s from others for 4 s insists, and is served. A liar can therefore slow a node to that rate, but not stop it.

First version: a node that restarted was referred to the peer that had its blocks, which was itself, and idled for 4 s. An archive now refers only when there is somebody else.

Second version: "somebody else" was any other peer that the archive was busy serving. A fast newcomer that pruned as it went so kept a slower one from its lowest block for 50 s.
Now the block must have left within the last 5 to 10 s, or be claimed by a peer. `herd-history` then cost the archives 3.0 copies, where it had cost 2.6 (another seed, and with detours).

## Finding holders

We first meant to put holdings in the address book. They would go stale, and be one more thing to poison. Every node already knows what its own 55 peers hold, so
asking 16 neighbours covers about 800 nodes, in one round trip and with no state. That finds 3 in 1,000 at the first or second try.

## Near peers matter more than many

`herd-history`, seed 1, first minute:

| | Median node | Slowest node | Archives' copies of what the leaders had |
|---|---|---|---|
| Search only when nobody has the next block (`1ef6127`) | 30 Mbit/s | 5 Mbit/s | about 4 |
| Also search, near first, while the link is idle; ask an archive only for what no peer claims (`937f6d2`) | 74 Mbit/s | 38 Mbit/s, of a 50 Mbit/s link | about 3.5 |

At 0.1% loss a connection's rate is inversely proportional to its round trip, so a node in São Paulo with five herd neighbours in Europe starves however willing they are.
Near neighbours name their near peers. We had expected to need rarest-first as well, and did not: the links are full without it.

**A flattered figure.** The first whole run gave 1.8 archive copies. The sequencer's node had the default `--history`, so it too held all 30,000 blocks, and sent about six copies
that nobody counted. The scenario now prunes it. The two rows above have the same flaw, and compare only with each other.

## No archive at all

`scenarios/no-archives.yaml`: 4,000 nodes, each with the newest 1,000 blocks and its own 1/256 slice, so about 15 hold any old block.
At first the newcomer crawled at 2 to 30 Mbit/s behind one distant holder, because near-first search finds nothing that rare. With fewer than six holders it now searches widely, and keeps on while that
finds any: 30,000 blocks of 15 KB in 68 s on a link that needs 39 (`fc096cd`, seed 1).

## History yields to live blocks

A server starts no answer about history for up to 400 ms while a new block is passing through it. We expected to need a delay-based rate limit as well. To see, 150 gigabit nodes
were set on 149 ordinary ones for 1.2 GB each, which fills every uplink (`1b25cbc`, seed 1, one run each):

| Bystanders' tip lag | p50 | p99 |
|---|---|---|
| With the pause | 600 ms | 744 ms |
| Without | 625 ms | 787 ms |

The pause gains little, since answers that have begun keep the queue full. What holds the lag is that blocks have their own lane, ahead of bulk data on each connection, and come over many connections.
That is within the 1 s limit with the default queues, but would not be on links with seconds of buffer; there the upload cap is the remedy. In `herd-outage` the p99 is 400 ms.

## A backlog that feeds on itself

Validating the branch while it arrived was not the whole cure: 96 real nodes with a core each still took 10.8 s (4703bd1). Once the simulator could share
cores it did the same and worse, which showed why. In a backlog every chunk is a little late, each block pulled replacements for itself, and the
50 Mbit/s links, which the backlog fills to 95%, overflowed. Simulated, 96 nodes, 21 full blocks at once, seed 1; seconds until all are on the new chain.

| | Idle cores | 8 nodes on 8 cores | The same, with a state that is twice as slow | Half the links at 25 Mbit/s |
|---|---:|---:|---:|---:|
| As it was | 5.4 | 9.0 | 21 | over 45 |
| The source's pace lowered by a fifth | 6.6 | 6.5 | | |
| Only the earliest block is repaired | 5.4 | 6.3 | | |
| and not while its chunks still flow; and it is uploaded first | 5.4 | 5.6 | 7.0 | 41 |
| **and the source waits for three quarters of its peers** | 5.4 | | 7.2 | 12.3 |

The first try at waiting cost 2 s on the reference network. Nodes told the source that they were done only for crowded blocks, so one wait made the next block
uncrowded, and looked like more lag. Hostile peers can make the source wait, so it does for at most 1.2 times its usual pause.

The same test exposed an older fault. A single 20 Mbit/s node that such a backlog had swamped then stayed behind for 80 s or more: see [reorg.md](reorg.md#a-link-that-cannot-follow).
