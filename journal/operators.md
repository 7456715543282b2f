# Telling an operator what is wrong

## One report

`tessel status`, `tessel doctor`, the status page, the log's warnings and the metric `tessel_finding` all show one report, which `internal/ops/monitor` makes
inside the node from a sample of the policies' own counters. A doctor that judged from outside would have helped only those who thought to run it.
The policies know nothing of it, so it costs the simulator nothing.

We then broke real nodes on a devnet, and read what each was told (one machine, c532c17):

| Broken by | Told |
|---|---|
| A clock 5 minutes fast | `wrong-clock`, by how much, within a second |
| Another chain's genesis | `wrong-genesis` |
| A bootstrap address with nobody at it | `no-peers`, with the dial error |
| An `--allow-net` that leaves out the bootstraps | `nothing-to-dial` |
| A 12 MB disk | the node stopped with the cause, and the doctor said `down` and `disk-full` |
| 400 ms added to each fsync | `slow-disk`, 401 ms |
| A made-up checkpoint | `halted`, but the reason blamed the chain's operators. It now names the checkpoint |
| A firewall that drops new inbound connections | **nothing**, and the doctor said that the port was fine |

The last is peculiar to small networks: a node that is connected to everyone has nobody left to ask to dial it back. The doctor now says when it does not know,
and the node gives up one connection for a moment to ask. At first that gave the wrong answer behind a stateful firewall (8078b9c): the call back came from the
address and UDP port that the node had just dialled, and so got through. Dials now leave from a port of their own ([transport.md](transport.md)).
A node with no peers also gave "waiting for a fresh block; try `--allow-stale-start`" as its reason, which is just the wrong advice, so the lack of peers now comes first.

A reader who had only the guide repeated this at 4c3d55e and the commits just before. The firewalled node was now told `unreachable`. One new way got no answer: with a
`--max-head-age` shorter than the lag, a node stayed `syncing` for ever while the doctor found nothing wrong. That is now `never-fresh`.

A third pass, through every command of the guide at 6651584, found them all to work, and these faults beside them:

| Found | Now |
|---|---|
| Every run so far had been root's. Anyone else on stock Linux gets a UDP buffer smaller than a block, and one line about it from the QUIC library, in the middle of a JSON log | `small-buffer`, and a sysctl file. We have not measured what the small buffer costs |
| A node on a link slower than the chain stayed `syncing`, and the doctor found nothing | `falling-behind`, seen on a real node at 3 Mbit/s after 60 s |
| After an outage the bars began at 99%, and the reason was always "fetching a heavier chain" | bars measure this catch-up, and the reason names the step |
| A spilled window of 15 minutes would have paged someone, and a pruning node's first day was extrapolated into `disk-too-small` | both go by what the state reports |
| A 20-block reorg made the usual lag 243 ms where it was 17 | its blocks are left out |
| `--rpc-origin example.org` was accepted and never matched; a bad variable was blamed on a flag | an error; the source is named |

A fourth pass looked at what goes wrong after the first hour. Each fix has a test on real processes that fails on `fb2c16f`, but for the disk's, which has a unit test and the runs below.

| Found | Now | Not chosen |
|---|---|---|
| The log's short peer id could be banned only while that peer was connected | the log prints the whole id | one short form everywhere: a peer that has left still could not be named |
| The doctor said nothing of bans without the admin socket | every report counts them | listing them in public would tell an attacker which of its nodes are burnt |
| Every failure exited 1, in text even in a JSON log | four codes from `sysexits.h`, and the chosen format even if parsing failed | codes from 2 up: Go exits with 2 on a panic |
| SIGHUP killed the node | it is logged and ignored; a devnet stops cleanly | reloading: nearly every setting is fixed when the ports and stores open |
| A data directory that belonged to another user was said to be locked by another node | the real error, and 78 | |
| A node on the wrong chain showed four full bars | no bars unless the node is at the tip or knows of blocks ahead | |
| The disk warning went by free space | it goes by the size of the data directory, per byte of blocks | bytes written by the process, which count compaction many times over |

An archive caught up on 13,000 blocks (1.8 GB on disk) in a 12 GiB tmpfs, while another program took 4 GiB. `fb2c16f` asked for 5.9 GB more, and the new code said nothing.
On 1.4 GiB it warned after 9 s, and stopped with 73 after 16. It asked for 57 MB, where about 400 were lacking: the state grows after its blocks have come, so the forecast starts low.
These were real processes on a busy machine, one run each.

The time left has [a page of its own](time-left.md).

## Readiness

`/readyz` must fail whenever queries are refused, so it cannot wait to see whether trouble lasts. Holding every recovery back would take each node out
of service for longer after every reorg, all at the same moment. So only a node that has dropped out twice in a minute must prove itself, for 10 s.
