# Measuring a relay on any network

**The problem.** The first relay was tuned on one map and one chain, a full block every 2 s, and there it is within 1.3 times
the floor. Runs on real machines then showed it falling behind without bound on links with twice the chain's rate. More hand-written scenarios
would only move the blind spot, so the lab now draws networks at random and scores each against what its own links allow.
[docs/lab.md](../docs/lab.md#random-worlds) says how to use it, and `d759740e:results/worlds.md` has the scores.

## Choices

The generator was written before the second relay was tuned, and a test holds its digest. Only the choices marked so were measured; the others were argued.

| Question | Taken | Not taken, and why |
|---|---|---|
| What a world is | the text of an ordinary scenario, which is then parsed | a structure built in code: what is printed for a closer look could differ from what was scored |
| How to draw within a range | rates, sizes and times evenly in their logarithm; counts and shares evenly | evenly throughout: nine downlinks in ten would be over 100 Mbit/s, and nine blocks in ten over 100 KB |
| What to do with an infeasible world | keep its map and chain, and draw links, changes and machines again | discard it whole: heavy chains are feasible less often, so they would become rare and the set kind |
| Mixed sizes | a fixed cycle of 29 blocks, which also runs through the warm-up | a size drawn for each block: over 30 blocks the rate can be twice its mean, and the world infeasible after all. A warm-up of one size has the same fault |
| When feasibility is checked | after every change of any link, on the placed nodes | on the mean: a step and cross traffic that meet on one node would break the rule unseen |
| Uplinks behind a bottleneck | each side must have enough by itself, with at most the bottleneck's rate from the other | only the network's total: a site of nodes behind NAT would need a copy each through a link with room for five, which no relay can do |
| The slowest uplink | 1 Mbit/s | four times the chain's rate alone: for 1 KB every 2 s that is 16 kbit/s, in which a handshake takes ten seconds |
| A shared bottleneck | one more queue, which a packet reaches by an event of its own; a site's hosts run in one order of time | booking it when the packet enters the uplink: a host with a second of backlog would block the others a second ahead |
| Cross traffic | a lower rate for the link | packets of its own: its rate is fixed, so they would only cost events |
| A relay that collapses | a budget of events | a limit on wall time: the score would depend on the machine |
| Variation of jobs, and the cost of policies | always on | only in worlds: two simulators, and the rows would be measured in the kinder one |

**The floor is checked against a figure that was worked out elsewhere.** On the reference network it must be 129 ms at p50 and 275 at p99, and is.
The new scenarios were checked in the same way, against what had been seen of the first relay by other means: `clumps` 1.3 s and 1.72 copies (here 1.29 s and 1.67),
`cross-traffic` 1.6 s and 17 copies from the sequencer (1.60 s and 16.8).

## What the lab had been hiding

- **A node that never went live passed.** Pairs count only from when a node is live, so it had none to miss. A run now fails if a node that could be live at the
  end is not. The work is in "could": the node must be running and connected, and a block must have been signed after it last was not, 10 s or more before the end.
- **A limit's window counted from the start of the warm-up** in the simulator, whose records begin there, and from time zero for real processes, whose records do not.
  The unit tests built their records the second way. So `tip-steady` had judged its last 130 blocks and not 100. The test is now a whole simulated run.
- **`to: 0s` meant the end**, because zero also meant absent. A window that was to stop at an event took in all that followed it.
- **Real runs could not keep a fast chain's pace.** Signing a full block and replaying it for the checker took 69 ms in the first 100 blocks and 117 ms in the third, so
  `heavy` signed late and so lightened its own load. Roots are now worked out before such a run, and a late signer is a warning.

## Speed

A world of 318 nodes, cut to 12 s, on one core of a shared machine, twice each. All gave the same copies.

| | CPU, s |
|---|---|
| Without huge pages, as `worlds` first was | 19.5, 24.1 |
| **With them** | **13.9, 15.3** |
| and calendar days eight times as long | 16.8, 16.2 |
| and no prefetching | 25.1, 18.0 |
| and one shard, since a world has one core | 19.7, 13.8 |

Only the huge pages were kept. The guess had been that a map with round trips of 2 ms, and so windows of 1 ms, would be what made worlds slow. It is not: they take
about 1.6 µs an event (one world, profiled), and two thirds of that is the node's own policies. The first relay needs 800 to 2,400 events for each node and block, however small the block is.

## Wrong guesses

- That a world would take under a minute. With the first relay the median takes several, and none of the ten largest of a hundred had ended after eight minutes of CPU each.
- That `small` is one load. History blocks come in bursts of 16, so in 60 blocks the seed decides their mean: with 12 nodes, seeds 1 to 5 gave 1.43 to 1.48 copies and seed 6, which has no burst, 1.94.
