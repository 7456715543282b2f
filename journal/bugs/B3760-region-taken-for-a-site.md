# B3760. A region that once saw a queue stalls when the sequencer moves

**Open.** If the paths into a region were briefly slow, and the sequencer moves soon afterwards under a heavy load, all nodes of that region can be 10 s behind and refuse queries. They recover by themselves.

Kind: behind. Promise: 5: P42.

## How it showed

Found in a run of `scenarios/hosts-peak.yaml --nodes 250 --seed 7406` on 251 real machines, half of which were short of CPU. A developer (a model) traced it in the simulator.

Just after the failover, the heads of all eight nodes in `sao-paulo` stood still for 8 s. They took in 70 to 90 Mbit/s of the 100 that the peak needs, and sent as much.
They then fetched at 240 to 510 Mbit/s each, so no link was full. Most stayed about 3 s behind until the peak ended. One run of `345deb1d` did not show it.

`scenarios/stalls/region-taken-for-a-site.yaml` gives the same picture with 36 simulated nodes: 8 s without a block at about 90 Mbit/s, and then a burst of fetching.
In it, packets to and from one region take 350 ms longer for 1.5 s, and the sequencer moves 3 s later.

## Cause

This is from a trace of one simulated node.

1. The delay looks like a queue that only far peers meet. So all eight nodes take themselves for a [site](B39-sites.md) behind a full link, and confirm that to each other (`site.full` in `internal/relay`).
2. Each then takes all but a few stripes from its neighbours. That does no harm while the trees stand, so nothing corrects it.
3. The sequencer moves, and the trees break. The node's oldest segment stays at 16 to 28 of its 32 chunks, and up to 13 of its stripes enter the region nowhere.
4. The rules for a full link hold back the repair. Only a fifth of plans may import a stripe (`graftChance`), and a pull from outside waits for up to 1.75 s on average (`waitFor`). The node pulled 37 chunks in two seconds, while its backlog grew by 80 segments.
5. The remembered queue fades with a half-life of 4 s, however late the node is, and the delay cannot fall below it. So the belief outlasts the move by 7 s.
   By reading, the late blocks are not fetched meanwhile, since chunks keep coming (`keepsPace`, `dripTime`).

| Simulated | Seeds | The region's median node was over 6 s behind in | Its worst lag, s |
|---|---|---|---|
| `345deb1d` | 12 | 7 | 9.7 |
| `3eb9a5f3` | 12 | 7 | 9.8 |
| `3eb9a5f3`, with a group of signers | 12 | 6 | 10.5 |
| The same with `ahead: nothing`, and without `49a9bf90` | 12 | 4 | 11.0 |
| `3eb9a5f3`, with `site.full` always false | 4 that had failed | 0 | 0.5 |
| `3eb9a5f3`, with the rule below | 12 | 0 | 1.4 |
| The slow paths alone | 3 that had failed | 0 | 0.4 |
| The move alone | 2 | 0 | 0.6 |

So it is older than the encrypted segments and the rules for a long backlog. Twelve seeds would not show a modest change in how often it strikes.
These runs had the nodes outside the region in two groups, and so were other draws than the scenario's.

**That the real run had this cause is an inference.** Its records do not hold the relay's state. Starved machines may have delayed the far peers' packets, but the simulator's slow machines did not bring on the belief (two seeds), nor did frequent pauses (four).
Three seeds of the peak on 100 nodes, half of them on slower machines, had no region over 0.8 s behind. And the simulated region is back at the tip 12 s after the move, which the real one was not.

## A cure, for later

A backlog that grows while far paths are clear refutes a full link. This rule in `watchSite`, before `s.queue` is updated, gave the row above:

```go
if !s.losing && seen < crowdedDelay && len(m.repair.watched) > longBacklog {
	s.queue, s.delay = s.queue/2, s.delay/2
}
```

With it the relay's quick tests passed, and so did `small-site`, `large-site`, both `sequencer-site`s and `01-site-inbound` in `lab/steady` (one draw each).
It is not in the product, because a true site whose toll hides its queue would forget its link too, and [a similar rule](../five-stalls-and-a-crowded-site.md#prompt-chunks-refute-a-shared-link-b1270) is suspected of breaking a crowded site.
Before it goes in, run `crowded-site` over several draws, `06-false-site`, `10-site-outbound`, `false-imports`, and the racks of `fast-day`.

The 1.4 s that remain are the time that the backlog takes to show. To avoid them, a node would have to drop the belief while it is still on time, as when it has imported a few more stripes and seen no queue.

## Tests

`TestARegionThatOnceSawAQueueKeepsUpWhenTheSequencerMoves` in `lab/steady` tries seeds until one fails, and is expected to find one. Six of the first twelve do.
That run must stay within [a bound](../bounds-on-open-stalls.md): a mean lag of 1.2 s, a worst of 16 s, and refusals for 9% of the time. The six had at most 0.7 s, 11.2 s and 5.4%.
