# When a node refuses queries

**The problem.** With a block every 200 ms, 9 of 10 restarted nodes in Singapore refused queries until the chain slowed (real machines on shaped links).
A starting node waited until it knew of no better header than its head. Headers travel faster than blocks, so a node whose lag exceeds the block interval
always knows of one. A running node refused when more than 3 blocks behind, which at that pace is 600 ms. Both rules assumed a quiet gap after each block.

**The rule now** is promise 3's, in `internal/stages/liveness`. What this page says about a start has since been replaced by [a proof](head-record.md).

- A start ends at a head that was signed after it and is fresh. It must be the head at that moment: when any earlier one would do, 2 of 1,000 swarm seeds went live on an older, heavier rival.
  The node also waits while a certificate above that head is not linked to it.
- A heavier chain makes the node refuse if it needs more than 64 blocks applied, or more than 3 with a tip signed over 6 s after the fork.
  Both times are the sequencer's, so the local clock has no part in it.
- The refusal lapses after 10 s without block data, after a start too; [the node's own delays no longer count](health.md). That removed the half-hour wait on a header that leads nowhere, with the proof by finality
  that shortened it and the `dead-end` finding that explained it.

**Headers that do not attach yet** have no known fork. The node takes the latest that is possible: the head, or two below the fragment's lowest header.
That never refuses without need. It may answer for the one round trip in which the missing headers arrive.

**A certificate has no time.** One that is above the head counts as a distant chain until headers link it, since until then
the head is not known to agree with finality. That refusal does not lapse, and nor does the one after a certificate has ruled out the head, while the fork may lie deeper still.
Both once did, with the refusal for a heavier chain: a peer that sent a certificate and withheld its headers had the node answer, 10 s later, from a branch that finality had excluded.
`--allow-stale-start` also skipped the wait for a certificate or a new checkpoint. A live node used to go on answering while a certificate up to 3 blocks above its head was unlinked, since one can overtake its headers.
A peer could hold a node on an excluded branch in that way too, and promise 3 has no such exception, so it is gone. A certificate that overtakes its headers now costs a refusal of about a round trip.

**Why the tests missed it.** Every block in the stages' test world had the same date, and no test let headers run steadily ahead of blocks. The lab saw nodes that never went live,
but did not count that as a failure. `TestADistantNodeOnAFastChainGoesLiveAndStaysLive` fails on the old rule. The lab's checker and the audit now hold the node to the new rule in both directions.
