# The nearest leader

*This design was replaced: see [slow-leaders.md](slow-leaders.md).*

With segments sent ahead, a near leader's commit is hidden behind the relay. A far leader's is not: its header needs a round trip and then a flight to the nodes. So the lead must not stay with a far member.

## The rule

Members survey each other once a second. The least of the last ten answers' times is the round trip to a member, and a member's *reach* is that to the last one of its nearest majority.
A leader passes the lead to a member whose reach is shorter by 15 ms and by a quarter, if that has been fit and current in five surveys running.

| What could make it flap | What prevents that |
|---|---|
| Noise, and queues behind blocks | the least of ten samples, and the margin |
| A near member that takes the lead and cannot build, or keeps failing | it is next offered the lead after 30 s, and then after twice as long each time, up to 30 minutes |
| An operator's handover before a restart | a member that has passed the lead on does not want it for a minute |
| An operator's choice of a far member | that holds for the whole term |

| Option | Why not |
|---|---|
| Compare measured commits | Only the leader has any, so each member would have to be tried. So a near member with a slow disk is still preferred |
| Favour near members in the election | When one of two near members dies, the other two are equally far. The gain comes only when it is back |
| A standby of three hands its node a block once it has saved it, since the leader has too | It would save a far leader half a round trip, about what it misses its limit by. But the leader may have come back on an old disk while the message was on its way, and have learnt nothing of that block from the standby. It could then elect the third, and replace a published block. That needs a fence, and five members gain nothing (reasoned) |

## Queues in a commit

On real machines with slow processors, commits of full blocks rose from 170 ms to a second and stayed there. Some step that is taken for one block at a time must have needed over 100 ms. Three such steps were changed, and `step_seconds` now shows the rest.

- **The datagrams of a block** took a system call each, about 1,900 for two members. They now leave 16 at a time, and are read in batches.
- **A probe of the rate held up a block** for as long as 36 ms. A block now interrupts it.
- **A header waited until the leader's node had saved its parent.** It now leaves at its commit.

Letting the copy that the soonest majority needs interrupt the far member's was built too, in the commit "Return the lead to the nearest member, and keep a commit's steps from queueing", and taken out.
On links of 250 Mbit/s the far member then fell behind, and the loss of a near leader cost 861 to 1,089 ms in eight trials, against 739 to 901 in four without it. A lasting overload would need that member to fall behind for good.
With one busy core for all three members at that rate, the near medians were 111 to 130 ms before the batching, and 70 to 125 with it (two runs each).

The test of repairs had failed once on a starved machine. With six copies under the race detector on one core it failed 6 times of 6, also once it no longer counted heartbeats as blocks sent by TCP.
A member waits for a repair only for the election timeout, which was 150 ms there, and then rightly turns to TCP. With 2 s all six pass.

A member still saves entries one at a time, with two fsyncs each, in its log and again in its journal. A disk that needs over 50 ms for an fsync cannot keep up with ten blocks a second.

## The rate on a path with outages

Any repair halved a member's rate, and the next was twice as high. So on a link of 400 Mbit/s, or any with short outages, the rate stayed at 250, of which the chain takes three quarters. A member that had been away then caught up slowly, and held up the next failover.
All runs had `--mbit 400 --queue 5ms --outage 10ms`, no nodes, and mostly one core of a busy machine, so they are rough.

| | Losses of a leader that cost over 1 s | The worst | Near medians over 200 ms |
|---|---|---|---|
| As before | 4 of 9 | 3 s, which is as long as it is watched | 2 of 6 |
| Steps of 1.4, and one step down when three of eight bursts need a repair | 2 of 6 | 1,758 ms | 0 of 4 |
| **Those steps, and a repair halves the rate only if it soon follows another** | 1 of 9 | 1,295 ms | 1 of 6 |

The second was not kept, since a path that slows from 1,000 to 300 Mbit/s would spoil twelve blocks, where the third spoils three.

## What was measured

Without nodes, on two cores each and links of 1 Gbit/s, run side by side with two seeds:

| Median from signing to commit, ms | Near leader | Far leader |
|---|---|---|
| With the roll call | 57 to 68 | 223, 225 |
| [Without it](recorded-keys.md), and with the batching | 43 to 57 | 116, 117 |

With 12 real nodes on emulated links and a full block every 200 ms, tip lag's p99 was 157 ms with no group, 157 under a near leader and 227 under a far one, on quiet cores.
On three contended cores it was 183, 256 and 325: members that share their processors add lag wherever the leader is. With nodes on three such cores, one handover took 531 ms.
A new leader sends the last 16 blocks' segments again, which is about 190 ms of CPU at the peak, and its first block waits for that. They are signed side by side; that gain was within the noise.

The lead's return was seen once on these links, with a gap of 151 ms.
