# A commit in one round trip

On [100 machines](proof-on-many-machines.md#the-peak-on-100-machines) every pair waited 43 to 137 ms for the signer, with a member only 20 ms away. In later runs it was 107 ms beside a near member that lost half of its CPU,
and 283 under a leader that lost a third. Every node waits for the header, so that was most of the tail.

## The rig

`lab/bottleneck --burdened` now gives each member cores of its own, runs `bench/withhold.py` on some of them, and times each block until the first member hands its header to a node:

```sh
go run ./lab/bottleneck --mbit 1000 --queue 20ms --writes 4000 --warmup 11s --for 9s --any-fsync 2ms \
  --cores 0-5/6-11/12-14 --burdened 0 --beside 'bench/withhold.py 0.5 9'
```

The members are processes, each with a state and a node, 20, 90 and 100 ms apart. Files are in memory, and an fsync blocks its thread for 2 ms. The figures are from a quiet machine of 32 cores, with two groups side by side.
They are trials: a run has 90 full blocks. The node's own work on the header, about 2 ms, is left out.

**The fixes since `695a081f` had cost nothing.** Two runs each, in ms:

| | `695a081f` | `daf9f20f` |
|---|---|---|
| From signing to release, mean | 56, 50 | 52, 52 |
| The gap when a near leader is lost | 730 to 950 | 774 to 931 |
| The worst handover | 327, 331 | 356, 330 |

## Where the time went

A calm commit had these steps in a row: coding the segments (3 ms), the leader's save beside the copy on the link (5 and 9), the way there (10), the member's save (5), the way back (10), and hashing the block again (1).
The rest was packets that waited behind the nodes' own. Each step also begins by waking a thread. With half of the CPU withheld that takes 5 ms on average, and a step that waits for two or four threads takes the longest of them.

So the way to a shorter commit on starved machines is fewer steps, and not faster ones. The bound for three members is one way and one save, 13 ms, since the leader and one standby are a majority.

## The changes

| Change | How, and why it is safe |
|---|---|
| **Parts ahead.** Transactions go to the members as they are cut, and the diff while the root is computed | Raft's message has the start of the entry, and names the parcels that make up the rest. The leader compares the bytes first, so a wrong hint costs only traffic. Writes cannot go as they are cut, since later ones replace them |
| **Unsaved entries.** An entry leaves as the leader begins to save it | Raft is given the member's answer as any other, and counts its own copy only once that is saved. Its own message, now empty, says that the save has ended. Only then may a standby commit |
| **Segments beside the commit,** and no second hashing at the leader | If the key fails for a segment, the block goes whole, as a streamed one does |
| **A standby of three releases under any leader** | [The rule](standbys-release.md) is unchanged, but for its threshold of 50 ms. The header then waits neither for a starved leader to wake, nor for a starved near member: the far one has saved the block after 50 ms |
| **A blank file** for the next entry is made and named ahead | A save then takes one fsync on one thread. A start drops the blank as it would a torn entry, also in `695a081f` |
| **Yielding** at three hand-overs | The thread that runs is known to have a core, so it goes on with the commit's next step |

A member of `695a081f` is sent whole entries, and only saved ones. It shows by its report that it cannot join parcels, and by its answers on each connection that it does not know the word for an unsaved entry.
Groups with one and two such members, and with one as the leader, ran at the peak.

## What each gains

The changes were switches in one build. Cells are the mean from signing to the first release in ms, one figure a run. The first row is `b73ce9e8`'s behaviour.

| | Calm | The leader loses half | The near member does | Every fsync takes 20 ms |
|---|---|---|---|---|
| None | 54 | 80, 86 | 71, 65 | 209* |
| Parts ahead alone | 47 | 69 | 63 | |
| Unsaved entries alone | 52 | 77 | | 94* |
| Segments beside the commit alone | 49 | 78 | | |
| Those three, at the leader's release | 36, 38 | 67, 65 | 51, 49 | 79* |
| **And a standby releases** | 28, 29 | 39, 38 | 43, 40 | 61* |
| And the blank | | 38, 34 | 36, 115* | |
| And yielding, without the blank | | 42, 38 | | |
| **All,** and the first attempt that [failed](#what-failed) | 26 | 39, 35 | 36 | |

\* The host itself withheld much CPU during these, unevenly, so they do not compare well.

Yielding shows only on busy cores. With a leader on two, the release took 59 and 40 ms without it, and 29 and 29 with it.

In the simulator a standby's release costs nothing under a near leader, though [earlier trials](standbys-release.md#what-it-gains) had suggested that. On `group-lag` p99 was 184, 195 and 190 ms without it, and 184, 186 and 185 with it.
With saves of 60 ms it was 225 three times, against 218, 215 and 219.

## Before and after

`b73ce9e8` and `ac7f52c7` ran in turn, on seeds 11 to 13. The second also has other work on the node and the state. In the first pair the host itself withheld some CPU. Cells are ms, one figure a run.

| | Signing to release, mean: before | After | The worst block: before | After |
|---|---|---|---|---|
| Calm | 60, 54, 51 | **26, 28, 27** | 92, 85, 96 | 46, 46, 46 |
| The leader loses half of its CPU | 93, 87, 82 | **59, 35, 47** | 195, 178, 159 | 156, 94, 143 |
| The near member does | 64, 69, 67 | **37, 40, 37** | 115, 125, 115 | 69, 71, 70 |
| Both do | 104, 99, 101 | **49, 54, 52** | 179, 216, 174 | 91, 111, 140 |
| The leader does, and five more copies share its uplink | 104, 89, 102 | **51, 43, 47** | 218, 186, 229 | 152, 103, 116 |
| Every fsync takes 20 ms | 93, 93, 87 | **47, 47, 48** | 133, 131, 107 | 67, 62, 78 |

The loss of a near leader cost 757 to 925 ms before, and 701 to 809 after. The worst handover was 340, and then 337.
**One figure is no better, and in two runs worse:** a starved leader's node had the last segment after 60, 54 and 47 ms before, and after 103, 44 and 72 now. In the other starved rows it did not move.

## What failed

| Attempt | Result |
|---|---|
| Handing the node each segment as soon as it is coded, and not after all four | Under a starved leader the first was taken after 34 ms, against 27 and 28. It was only a switch of the trial |
| A faster clock for the uplink, once probes have shown room, and a longer wait for repairs ("Leave room for repairs when other traffic has lowered the members' rates") | With losses at a starved leader (`--queue 5ms --copies 7 --withheld 0.4`, no nodes) a commit took 76 and 107 ms, against 71 and 85. The guess is that a sender which makes up for a stall then overflows the queue itself |
| The same only while the sending falls behind ("Raise the uplink's clock only while the sending falls behind") | 124 and 121 ms, against 110 and 124 |

**A wrong guess** was that the leader's fsync, or the copy, would be the large part. Each alone gave 2 to 7 ms, since it hid behind the other.

## What it costs

- A block has about four parcels, and not one. So a member remembers four times as many, in 5 MB.
- The members now receive the transactions of a block that is abandoned. They never save them, and are sent at most one such block a second.
- A leader whose own save fails may have sent the entry, which its successor then commits. The caller was told `ErrUndecided` in that case before, too.

## What stands in the way

1. **A starved leader's own work.** From `Propose` to the signing it takes 13 to 64 ms, and not 5. Its node then has the last segment 40 to 100 ms after the signing, and not 17, which is often later than the header.
   The ranking sees only commits, so such a leader keeps the lead. It would need a measure of starvation that a standby has too.
2. **Losses at the leader's machine.** On 100 machines a calm far member waited 56 to 73 ms for repairs under a starved leader, and then fell back to TCP. The rig shows the like with `--copies 7 --withheld 0.4`.
   There a commit took 49 to 149 ms by the quarter before, and 51 to 102 now. A lost diff still costs a round trip, and a lost message of Raft's holds up those behind it on its connection.
3. **CPU.** It did not change beyond the noise: a leader's process took 20 to 24 s in a calm run, and a standby's 14 to 19. In a profile most of that was its two states and its node, and receiving the parcels about 6%.
4. **Five members** gain all but the standby's release.

The 379 ms that ordinary blocks once waited for the signer was not explained. That run's members left no steps in its report.
