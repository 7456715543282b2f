# B3760. A region that once saw a queue stalled when the sequencer moved

**Fixed.** A node that is late while its far paths are clear stops believing in a shared link.

## How it showed

Found in a run of `scenarios/hosts-peak.yaml --nodes 250 --seed 7406` on 251 real machines, half of which were short of CPU. A developer (a model) traced it in the simulator.

Just after the failover, the heads of all eight nodes in `sao-paulo` stood still for 8 s. They took in 70 to 90 Mbit/s of the 100 that the peak needs, and sent as much.
They then fetched at 240 to 510 Mbit/s each, so no link was full. Most stayed about 3 s behind until the peak ended.

`scenarios/stalls/region-taken-for-a-site.yaml` gives the same stall with 36 simulated nodes. In it, packets to and from one region take 350 ms longer for 1.5 s, and the sequencer moves 3 s later.

## Cause

1. The delay looks like a queue that only far peers meet. So all eight nodes take themselves for a [site](B39-sites.md) behind a full link, and confirm that to each other (`site.full` in `internal/relay`).
2. Each then takes all but a few stripes from its neighbours. That does no harm while the trees stand, so nothing corrects it.
3. The sequencer moves, and the trees break. Up to 13 of a node's stripes enter the region nowhere.
4. The rules for a full link hold back the repair. Only a fifth of plans may import a stripe, and a pull from outside waits for up to 1.75 s.
5. **No evidence could end the belief.** The remembered queue faded with a half-life of 4 s, however late the node was and however clear the paths.

It is older than the encrypted segments: 7 seeds of 12 failed at `345deb1d`. A slower chain, of a full block every 2 s, did not stall (six seeds).

## Fix

`refutesFullLink` halves the remembered queue at each tick in which the node is late, and the far paths have neither a queue nor losses. These were compared, all simulated. Cells are the worst lag in seconds on seeds 1 to 6.

| The node is late if | | Elsewhere |
|---|---|---|
| *No rule* | 1.2, 9.6, 0.8, 11.2, 2.6, 2.9 | |
| Over 24 segments are wanted | 1.1, 1.5, 0.8, 1.5, 1.4, 1.4 | |
| Its oldest is 500 ms late | 1.1, 1.4, 0.8, 1.4, 1.4, 1.3 | |
| Over 8 are wanted, and overdue | 0.8, 1.1, 0.8, 1.1, 1.0, 1.1 | It misses a region whose nodes all paused for 8 s, as their means then excuse the delay: p99 10.1 s |
| **Either of the last two, while it believes** | | That region has 6.1 s, and 5.4 with no belief at all |
| Anything is overdue, whether it believes or not | not run | `06-false-site` had a worse p99 in three draws of three, and one node of `01-site-inbound` took 15 s to start |

With the rule and [those for reorgs](../reorg-at-link-speed.md) of the same commit, `crowded-site` was live in time in takes 10 to 12. Before, it was in two of those.

**That the real run had this cause is an inference,** as its records do not hold the relay's state. Its 3 s of lag while fetching did not show in the simulator, even after that pause.
A far peer that loses much keeps the belief alive for a minute, since a true site's link may show in no other way.

## Tests

`steady.TestARegionThatOnceSawAQueueKeepsUpWhenTheSequencerMoves` needs all of ten seeds to pass.
