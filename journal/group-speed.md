# Making a group fast

**Problem.** With members 20, 90 and 100 ms apart, at 1 MiB every 100 ms and 0.1% loss, the [first replicated journal](replicated-journal.md#against-the-targets) missed all three of its targets:
2.06 s between blocks at a death against 1.6, 0.83 s in a handover against 0.5, and 68 and 194 ms of added lag against 38 and 108.

**Choice.** Raft is not changed. Its timer is prompted, some round trips around an election are saved, and blocks go in datagrams with parity, at a rate that probes find.
[The results](../results/signers.md) have the current figures.

## Added lag

The floor is a round trip, 8.4 ms on a link of 1 Gbit/s, and one save at the follower. TCP adds two things. Every second block loses a packet, which costs a round trip.
And a median of 194 ms at 90 ms apart means that a block takes most of its interval to leave. That fits BBR pacing at the rate that it has seen, which is the chain's; its state was not inspected.

| Option | |
|---|---|
| Several BBR connections | measured before: no gain at the median, as each is paced alike |
| Many Cubic connections, with parity among them | by arithmetic about 100 for each member, so that every share fits a window that a loss has just cut. Not built |
| The node's datagram transport | it learns a link's rate by sending, from 25 Mbit/s, and a standby has sent nothing when it takes over. Not built |
| Publishing the segments before the commit | shows the order of a block that may never commit. `Stream` does that for those who accept it |
| Sending the payload while the root is computed | would hide up to the 9 ms from `Propose` to the signing, for one more method between the packages. Not built |
| Datagrams at a rate that the operator gives, with 4 of parity for each 64 | `BurstMbit`, at `200ef03e`. With nodes, on 32 quiet cores, the near median was 40 to 42 ms and the worst handover 345, where TCP took 63 to 65 and 557. But it had no congestion control, so it was off by default |
| **The same, at a rate that probes find** | chosen; see below |

A burst leaves before Raft saves the entry at the leader, so that fsync is out of the lag too. Raft's message still goes by TCP and only names the parcel, so order, acknowledgement and safety stay Raft's.
A parcel that is [beyond repair](#slower-links) fails the message, which is sent again.

The median is 1 or 2 ms over the target near, and up to 3 far. The follower's save takes about 3 ms, of which the rename and the directory's sync are only 0.5, so it was left alone.
The slowest block of 40 takes up to 46 ms more, and that was not traced. So this target is narrowly missed. What a lone signer spends on its own journal was not subtracted.

## Finding the rate

| Option | |
|---|---|
| Time a short train of datagrams | not built: it lasts under a millisecond, less than a scheduler's delays, and a token bucket lets it through at any rate |
| Raise the rate of real blocks until they lose datagrams | not built: by arithmetic, 3% too fast for a shallow buffer fails every second block, and a standby sends none |
| **Double it after a probe as large as a block, and halve it at a lost parcel** | chosen. Until a probe has passed, blocks stay in Raft's messages, so a closed UDP port delays no block |

Run alternately with no nodes, on 4 cores of a busy machine, the near medians were 39 and 40 ms, then 57 and 58 over TCP, then 39 and 39. The far ones were 108, 166 and 111.
With three nodes too, on the same cores while other work used them, everything starved: medians of 178 to 373 ms, and handovers of up to 1.4 s. That run has not been repeated on a quiet machine.
`BurstMbit` is gone. The priming of TCP connections went with it, which was a mistake. TCP still carries Raft's messages and a long catch-up.

Under the race detector a fault test never saw a burst. All members probed one downlink at the same instant, and the receiver's decoding was counted as a queue. Probes are now staggered, and the receiver says how long it waited.
A sender that is short of CPU can pass a probe at a rate that it did not reach. A lost parcel then corrects that.

## Slower links

All that was measured on clean gigabit links. On real machines, whose paths passed 300 to 600 Mbit/s unevenly, near commits took 114 ms at the median, far ones stalled for 1.4 s at times, and one failover took 4.5 s.
`lab/bottleneck` showed the like once its signers had uplinks, bounded queues and runs of losses. There were three causes.

| Cause | Change |
|---|---|
| A parcel that lost more than its parity failed its message. Raft then closed its pipeline, dialled again, and sent four blocks for each round trip | The member asks for the missing pieces while the message waits, for all open parcels at once. In the trace that takes a round trip and about 10 ms |
| One such loss at 250 Mbit/s ended the bursts for up to a minute, as failed probes of higher rates had built up the backoff | Only a parcel beyond repair ends them, and the next probe is due after a second. A probe of 250 may be repaired too |
| Connections between standbys were in slow start | They are primed again, where datagrams have failed |

Old and new ran side by side with `--failovers 3 --warmup 10s --for 5s`, seeds 2 and 3, at a load average of over 100 on 32 cores. All rows but the first have `--queue 5ms --outage 10ms`.
Each cell is old → new, in ms. A gap is watched for only 3 s. The last row is priming alone; the other two changes were not measured apart.

| Mbit/s | Near medians | Far medians | Far p90 | Failovers over 1.6 s | Worst handover |
|---|---|---|---|---|---|
| 1,000, clean | 47, 55 → 49, 51 | 120 → 122 | 144 → 143 | 0 → 0 of 3 | 357 → 346 |
| 400 | 77 to 90 → 65 to 71, and 177 | 239, 315 → 138, 161 | 417, 670 → 181, 206 | 2 → 1 of 6 | 1,156 → 451 |
| 300 | 91, 101 → 70, 71 | 255 → 241 | 865 → 294 | 2 → 1 of 3 | 1,128 → 448 |
| 250 | 107, 121 → 182, 191 | it never caught up → 141 | → 165 | 2 of 2 → 1 of 3 | two refused → 528 |
| 400, no UDP | 84 to 86 → 84 to 92 | 316, 336 → 320, 332 | 350, 464 → 422, 441 | 2 → 0 of 6 | 1,216 → 496 |

Each slow failover that remains came about 15 s after the previous victim's return. In two of the three, near commits still took a far round trip, so that member had not caught up.
The likely cause: the rate is 250 on any link below 500, for all members together. That is 27 blocks a second, of which the chain takes 20. Finer steps of the rate are the next thing to try.

The first version answered a repeated request while its repair was still queued. After a cut, whole parcels were sent four times each and starved the next block for two seconds.

## Failover and handover

When a near leader dies, the floor is the timeout of 300 ms, a flight of 50, and four round trips of 100: the pre-vote, the vote, the old leader's last entries, and the first block. That is 750 ms.
A handover to the far member needs a flight, the vote and the first block: 250 ms.

Each change was taken out alone, at `73797376`, with bursts, no nodes and the logs in memory, on two cores of a busy machine. Each cell is the range of three or four, in ms.

| Without | A near leader is lost | Handover to the far member | Needless elections |
|---|---|---|---|
| nothing | 715 to 892 | 323 to 354 | 0 |
| noticing silence after exactly one timeout, where Raft takes one to three | 1,016 to 2,092 | 327 to 359 | 3 |
| yielding to the best candidate in the first round | 1,144 to 2,012 | 278 to 334 | 8 |
| telling the heir to stand right behind the last entry, and skipping its first question to its predecessor | 770 to 834 | 409 to 424 | 0 |
| claiming the lead with no barrier, once the journal has the whole log | 761 to 886 | 344 to 441 | 0 |
| dropping a new leader's first, empty message | 721 to 804 | 326 to 414 | 0 |
| beginning a handover just after a block | 740 to 791 | 329 to 384 | 0 |
| a spare connection | 728 to 886 | 330 to 374 | 0 |

The last four show only in the worst handover, and so few trials hardly prove them. Each saves a round trip or two in some handovers, or most of an interval.
The first needs the second, as followers that notice together would split the vote, and the second does little without the first.

**False elections are no likelier.** An election needs a majority that has not heard the leader for a timeout, and a leader that has had no majority for so long has always stepped down.
A timeout of 250 ms had gained nothing, and would have made them likelier. One cost is new: an heir that freezes during a handover may still stand when it wakes, which costs an election.

## What went wrong

- Any end of Raft's pipeline counted as a failed burst, and a handover can end it while its owner still leads. Only a parcel that a member says is missing counts now.
- A handover began if the heir lacked up to 32 entries. Over TCP a far heir that had just come back then used up Raft's whole wait, and the chain stood for 1.3 s, or 2.6. It now waits for the heir first, while blocks go on.
- One handover in 33 took 656 ms with bursts. The guess is that a ping had the connection for blocks, which a candidate's ping no longer takes. The next 34 took at most 345.
- Four of these measurements at once, on four cores and one disk, gave handovers of 1.4 s and said nothing.

## What is left

Over TCP a far member catches up slowly at the peak, as Raft sends it four blocks and waits. With 72 test groups on four cores under the race detector, most elected nobody, so a member needs CPU of its own. Five members, repairs on real machines, and a member whose node fills its uplink were not measured.
