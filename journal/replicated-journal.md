# Replicating the signers' journal

**Problem.** A lone signer that is cut off can confirm blocks that a standby then replaces (B866), and failing over took four manual steps and at least 5.3 s.
The journal must be on a majority of three or five machines before a block leaves, at a peak of 1 MiB every 100 ms, and a member may come back with any disk.

**Choice.** hashicorp/raft v1.7.3 with whole blocks in its log, its own TCP transport under mutual TLS and BBR, and a recovery step at every start. [The runbook](../docs/signers.md) says how to use it.
Every figure here is from three cores of a busy machine, whose load average on 32 cores was up to 30 for the transports and the log, and over 200 for the rest.

## The transport

`lab/replicate`, at `921a9546`, sent 120 full blocks in 12 s over real sockets, across an emulated link of 1 Gbit/s that lost 0.1% of packets. Times are until the acknowledgement, in ms, from one run each.

| | 20 ms apart: blocks; p50; p90 | 100 ms apart: blocks; p50; p90 |
|---|---|---|
| One Reno connection | 36; 2,357; 7,294 | 27; 549; 4,724 |
| One Cubic connection | 39; 715; 7,014 | 21; 1,272; 6,746 |
| One QUIC connection | 43; 1,961; 6,632 | 21; 1,070; 7,426 |
| Striped over 16 of QUIC | 120; 68; 85 | 106; 1,761; 1,908 |
| Striped over 16 of Cubic | 120; 73; 89 | 118; 217; 332 |
| Striped over 4 of BBR | 120; 52; 68 | 120; 209; 277 |
| **One BBR connection** | 120; 52; 68 | 120; 214; 464 |

One socket option does nearly as well as any striping, so the library's transport stays. Striping would shorten the tail and help hosts without BBR; it would go in `lane.Dial`.
Our datagram transport was not tried. The first block on a new connection took 770 ms at 100 ms, so followers keep their connections to each other open and primed.
Heartbeats and votes have a connection of their own, and a heartbeat is answered without waiting for an fsync.

## The log and its snapshots

| Store of the log | A full block: p50; p99 | Written |
|---|---|---|
| raft-boltdb v2.3.1 | 13.3; 39 ms | 6.6 MB |
| **A file for each entry** | 5.5; 18 ms | 1.05 MB |

raft-wal v0.4.0 was read and not measured. It seals a truncated segment without writing its index, and `Close` leaves its database open. Files also let tests cut the power.

A usual snapshot would copy the unfinal journal, 18 GB, each time. Here the journal is the state machine and is durable by itself, so a snapshot is 40 bytes: its position. The log keeps about 100 entries.
A member that is further behind is sent the snapshot and only the journal's entries that it lacks, and an interrupted transfer resumes. The price is that each block is written twice, once outside its lag.
Keeping the whole journal in the log would write it once, but the library reads all of the log after the snapshot twice at every start.

With 1 GB of journal and the peak going on, on loopback, a wiped member was level in 14 s, and a restarted one voted after 0.7 s. The three members together took at most 255 MB of memory. 18 GB was not tried.

## Old and empty disks

Raft assumes that a member remembers. If A and B confirm a block, A dies and B is restored from a backup, then B and C elect a leader without it.

| Option | |
|---|---|
| A new identity after a wipe, as etcd advises | misses a restored backup, which has its identity |
| Each member remembers how often the others have started | the only one who knew may be the one that died |
| **Distrust every start**, as Viewstamped Replication does | chosen; `recovery.go` has the rule |

The price: with one of three gone, a restart of another stops the chain, though its disk is probably sound. No rule can tell that case from the one above, so safety wins, and `tessel group release` is the operator's word that the disk is sound.
A group of five does not have this with one member gone. `Init` is explicit, since three replaced machines that were wiped would otherwise found a second group.

- **A wrong guess: any majority of the others gives a bound.** Among five, a leader that was not asked may still count an entry that the member acknowledged, and a candidate its vote. So the member hears all the others, or a leader that commits without it.
  At first a candidate discarded votes after four timeouts, and the member waited eight. A suspended machine, whose clock stands still, broke that.
  Now a candidate that holds two votes or more asks those voters whether they have restarted. That costs five members a round trip in an election, and three nothing.
- **A wrong guess: a member can move in one step.** Its key then voted on two machines, and on real processes both sides of a partition confirmed blocks. Refusing while the old one answers misses one that is cut off, so a move is a removal and an addition.
- **A wrong guess: an old log names everyone to ask.** Two of five, on backups from when they were three, lost 116 confirmed blocks. A longer list in the settings now counts too.
  The group then waited for ever, since the founder that had been away refused the new keys, so members pass on the latest list that they have heard.
- **A wrong guess: a bound can always be reached.** Members that started took as theirs an entry that only the leader had. Its disk was then put back, and all five waited for ever.
  A member now lowers its bound to the best log once every voter answers. That alone would give up a confirmed block if two of three lost their disks in turn, so members also pass on what they have heard was committed, and never go below that.
- **Two of three on old disks at once** cannot be detected. Two empty ones can, and the group then waits for the operator.

## What the library needed

A leader does refill a follower whose log has shrunk, also on an idle chain. These were not so, and the first five have tests that fail without their cure:

| Without our change | Change |
|---|---|
| A follower commits up to the end of its own log, which may be an old disk's tail | the commit index is capped at what the message has matched |
| After a snapshot, a follower keeps, and compares with, a log that did not lead up to it | the store drops that, and the transport skips the comparison |
| A journal that is ahead of the log could take an entry that was once rejected | entries are judged at their place in the log |
| A leader whose disk hangs leads for ever. Silencing its heartbeats alone failed: empty appends kept it | it sends nothing after 3 s |
| With fsyncs of a third of the timeout, no election ends | each failed one gets longer, up to four timeouts |
| A handover to the far member timed out at the peak, twice of twice | it gets four timeouts; none of the next nine failed |
| After two handovers to a member whose disk hangs, the leader takes no entry | no second one until that member has saved something |
| A member refuses its vote to one that joined after its log ends, so a live majority has no leader, even after a release | the candidate is shown to Raft under a known voter's ID |
| Heartbeats change the term in a race with the main loop | they go through the loop |
| Replication to a member that was down backs off for 10 s | the transport retries every 100 ms |
| Some failed writes are ignored, and others panic | the store stops the member |

## Against the targets

At `560606e8`, `lab/bottleneck --failovers` ran the group alone at the peak, with members 20, 90 and 100 ms apart. It was a trial: no sequencer's state or node ran. [Making a group fast](group-speed.md) goes on from here.

| Target | Measured | |
|---|---|---|
| 1.6 s between blocks when one dies | medians of 1.56, 1.38 and 1.13 s for the three; worst of 15, 2.06 | missed in the tail |
| 0.5 s in a handover | 0.25 s to a near member; 0.62 to 0.83 to the far one | missed for the far one |
| Added lag of 38 ms under a near leader, and 108 under the far one | p50 68 to 73, and 194 | missed |

A block is 720 packets, so every second one loses a packet: the bare transport already took 52 ms. The library also saves a block at the leader before it sends it.
After a near leader dies, its silence takes about 0.5 s, and the rest is round trips of 100 ms: two to vote, three or four to level the logs, and two for the first block.
A timeout of 250 ms in place of 300 gained nothing clear: medians of 1.41, 1.49 and 0.99 s, and 1.97 at worst.

A whole devnet on loopback, with 64 kB every 100 ms, had gaps of 0.72 to 0.89 s at four kills, and of 0.13 to 0.22 s at four handovers.
