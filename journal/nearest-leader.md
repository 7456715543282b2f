# The nearest leader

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
| A standby of three hands its node a block once it has saved it, since the leader has too | It would save a far leader half a round trip, by reasoning. But a second rule for what is committed is a risk, and the far leader is now temporary |

## Queues in a commit

On real machines with slow processors, commits of full blocks rose from 170 ms to a second and stayed there. Some step that is taken for one block at a time must have needed over 100 ms. Three such steps were changed, and `step_seconds` now shows the rest.

- **The datagrams of a block** took a system call each, about 1,900 for two members. They now leave 16 at a time, and are read in batches.
- **The far member's copy held up the next block's near one.** Copies that the soonest majority needs now interrupt the others, unless eight of those wait, which would slow a failover.
- **A header waited until the leader's node had saved its parent.** It now leaves at its commit.

The test of repairs had failed once on a starved machine. With six copies under the race detector on one core it failed 6 times of 6, also once it no longer counted heartbeats as blocks sent by TCP.
A member waits for a repair only for the election timeout, which was 150 ms there, and then rightly turns to TCP. With 2 s all six pass.

A member still saves entries one at a time, with two fsyncs each, in its log and again in its journal. A disk that needs over 50 ms for an fsync cannot keep up with ten blocks a second.
