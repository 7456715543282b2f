# Telling an operator what is wrong, and how long is left

## One report

`tessel status`, `tessel doctor`, the status page, the log's warnings and the metric `tessel_finding` all show one report, which `internal/monitor` makes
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

## The time left

The aim was within 20% once a quarter is done. The state moves in windows that can be minutes apart, so a moving average of each second's rate would
swing between nothing and a spike. Instead a rate is measured from step to step, over the later half of the run, less the pace of the tip.

We recorded real catch-ups on 12,000 history blocks, once a second, and replayed the records through each estimator. One machine, busy, seed 1,
547cbd7 and 89c293d. Each cell is the worst error, and the share of samples within 20%, from a quarter done until 10 s before the end.

| Limited by | Length | Least window 15 s | 6 s, and the first window timed (kept) | the same, extrapolating the slowdown |
|---|---|---|---|---|
| a 120 Mbit/s link | 76 s | +14%, 42/42 | +14%, 42/42 | +16%, 42/42 |
| one core, 1 GiB | 32 s | −11%, 4/4 | −11%, 4/4 | −10%, 4/4 |
| one core, 256 MiB | 45 s | −49%, 10/22 | −37%, 15/22 | −37%, 18/22 |
| one core, 128 MiB | 53 s | −28%, 24/30 | −22%, 28/30 | +37%, 27/30 |
| one core, 256 MiB, the last 900 blocks not final | 49 s | −69%, 0/29 | −70%, 0/29 | −69%, 2/29 |

So the aim was met when the link was the limit, and missed when the processor was. There are two causes. A block costs more as the state outgrows memory:
2.3 ms in the first quarter and 4 ms in the second half. And blocks above finality are applied one at a time, several times slower; that was 10 s of the last run,
and would be as many seconds of a run of hours. Fitting a power law to the slowdown turned some of the optimism into as much pessimism, and would overreact to
any dip in speed, so we left it out. The window was chosen on these same five records, and no run longer than 76 s has been checked.

From a checkpoint at 120 Mbit/s (38 s), the estimate was steadily 2 to 3 s short: it leaves out rolling the state forward, and the blocks after the base.

### Weighing the blocks ahead

The estimate now also knows what lies ahead (13dd20c). It scales by the size of the blocks that are left, which their headers give. It times the state's own
work, and counts a block above finality as five, so that the slow end adds time only if the state would then be the bottleneck. And it names no time on the
strength of a few early blocks, which had a newcomer told "32 min 41 s" with 20 s to go.

The first guess for that factor was 3, from full blocks; three catch-ups of 12,000 blocks (seed 1) measured 4.3 to 5.5. The table is of five other records, made
after it was fixed: 16,000 blocks, seed 2, the last 900 not final, on one machine at a load of 60 to 120 on 32 cores. Each was replayed through both estimators.
Replay then gathered a window for 2 s; it now waits 5, and the records were not made again.

| Limited by | Length | Before | Now |
|---|---|---|---|
| a 200 Mbit/s link | 58 s | −26%, 29/32 | −27%, 29/32 |
| four cores, 1 GiB | 18 s | −7%, 2/2 | −6%, 2/2 |
| two cores, 128 MiB | 28 s | −44%, 0/11 | −21%, 10/11 |
| one core, 256 MiB | 44 s | −90%, 0/23 | −31%, 18/23 |
| one core, 1 GiB | 44 s | −37%, 0/5 | +24%, 2/5 |

**Where the processor is the limit, 32 of 41 samples are now within 20%, against 2. The aim is for all, so it is still missed.** The slowdown as the state outgrows memory
is still not foreseen, and a first window that shares one core with the download misleads the other way: in the last run the estimate was twice the truth at 23% done.
The weighing by size has only a unit test behind it, since the reference history is much the same throughout.

## Readiness

`/readyz` must fail whenever queries are refused, so it cannot wait to see whether trouble lasts. Holding every recovery back would take each node out
of service for longer after every reorg, all at the same moment. So only a node that has dropped out twice in a minute must prove itself, for 10 s.
