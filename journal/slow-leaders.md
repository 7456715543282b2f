# Slow leaders

On [251 machines](where-the-time-goes.md#on-251-machines) four fifths of the peak's lag was the wait for the signer. The leader's copies waited 500 to 660 ms to be sent, and it kept the lead.
Nobody knew whether it lacked CPU or lost packets.

## It takes both

`lab/bottleneck --burdened` runs three members as processes on emulated links of 1 Gbit/s, with a full block every 100 ms. It can stop a member for a share of the time, as a hypervisor does,
put its node's copies on its uplink, and slow its fsyncs. With a third of the leader's time withheld, the median commit stayed at 45 ms. With eight copies on its uplink and a queue of 20 ms it was 67 to 81.
With both it rose to 526 within 20 s, of which 354 were the wait to be sent, as on the real machines.

Losses had halved the rate to its floor of 250 Mbit/s. Two copies then take 76 ms of each 100, one after the other, and the sender made up for at most 1 ms of each wait for its processor.
So it needed over 100 ms for each block, and the queue grew until eight blocks were under way. Five members could not have carried the peak at that rate on any machine.

## What changed

| Change | Why |
|---|---|
| The sender keeps the time at which datagrams were due, and makes up for up to 20 ms | That is the longest queue that a probe may leave too |
| The uplink and each path have a clock. The copy that can be answered soonest goes first, then the others, then those for catching up | No commit waits for a far or slow member. [An earlier try](nearest-leader.md#queues-in-a-commit) left the far one behind, since all paths shared one clock that lost time |
| The floor of the uplink's rate is 250 Mbit/s for each two members | Five members |
| A member's rate outlasts a survey that it misses, and a change of its key | Blocks went by TCP until probes had passed again |
| The first probe of a path may find a queue of 60 ms | Blocks that went by TCP were themselves the queue that failed it, and commits stayed at 95 ms, not 63, on a link of 300 Mbit/s |
| A parcel that lacks only its end lowers no rate | A member that has yet to read its socket looks like a full queue (by reading; no gain showed) |
| An entry's file and its name are synced side by side, and a snapshot has a lock of its own | A save took two fsyncs in a row, and every two seconds three more |
| The journal saves an entry's name beside the next one's contents, and is synced before a snapshot | It took two in a row as well. The log has the entry meanwhile |

Cells are the median from signing to commit in ms, in the last three quarters of 20 s. Each is one run, on three cores of a busy machine, with files in memory.

| Burden | Before | After |
|---|---|---|
| The leader: a third withheld, and eight copies into a queue of 20 ms | 290, 392, 526 | 94, 75, 103; with the sender's changes alone 83, 75, 84 |
| The leader: twelve copies, more than its uplink carries | 96, 125, 83 | 118, 78, 137 |
| The leader: 70% withheld | 60, 52, 52 | 68, 49, 53 |
| The leader: fsyncs of 60 ms | 703, 903, 709, at six blocks a second | 93; the lead then passed, and 100 through the far member |
| All: fsyncs of 60 ms | 1,086, 914, 733, at five blocks a second | 164, 164, 164 |
| All: fsyncs of 10 ms | 75, 72, 71 | 56, 56, 56 |

**A wrong guess.** The uplink's clock first ran at the rate of the fastest path. Probes overrate a link with a deep queue, so the far member's copy then left beside the near one's, and both waited there.

## Who leads

One rule replaces [the return to the nearest](nearest-leader.md). A member's cost is its round trip to a majority, and its *drag*: what a commit takes beyond that and 50 ms.
The leader measures its drag as the least of three medians, each of one second. A standby knows that of its disk, and remembers what it measured when it last led.
The lead passes to a member whose cost is lower by 15 ms and by a quarter, in five surveys running. An operator's choice excuses a leader's distance, and not its drag.
With 93% of its time withheld, a real leader passed the lead after 11 s. The far member had by then fallen 2 s behind, since its copies came last.

A standby cannot know what its link and its processors would do under a leader's load, so it has to be tried. If it does worse, it hands back after 8 s. It then remembers that for two minutes,
and four times as long after each such term, up to four hours. When all disks are slow, nobody is tried.

| All three are slow, on a fake clock | Handovers in 12 hours | Time under the best |
|---|---|---|
| A fixed memory of two minutes, with the pauses between offers | 117 | 99.0% |
| **A memory that grows** | 20 to 27 | 99.8% |

No group whose members are all starved elects anyone by this rule, since it needs commits to measure. [B1342](bugs/B1342-starved-leaders-lose-their-lease.md) stays as it was.

## What is left

- The leader's save and a member's are still in a row, since Raft sends nothing before it has saved. The first is hidden behind the 9 ms that a full block takes to leave, so only a slower disk shows it.
  Hiding it would take holding back members' answers until the leader's write had ended (not built).
- Loss that is not the group's own still lowers the rate to its floor, which adds 29 ms to a commit. With the repairs that makes 75 to 135, which seldom stays slow for long enough to move the lead.
- The drag leaves out what comes before the signing and after the commit. So a leader whose state or node alone is slow keeps the lead until it hangs.
- A full block costs the leader about 15 ms of CPU and a standby 12, with the rig's devices, which cut and deliver each packet in software. The calls that send it, two writes to a file, the hash and the cipher take about half of that (perf, one run).
  The rest is spread over copies, the collector and waking threads.
