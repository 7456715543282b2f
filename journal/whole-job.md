# The whole job on one machine

## The problem

No run had a real group, a real state and a cold node at once, through the peak, two failovers, a rotation and a reorg. `scenarios/whole-job.yaml` has them all, with ten limits.
The question was how much of it one machine holds: 32 cores, 128 GB and one disk, running nothing else. The limits never changed. [The results](../results/whole-job.md) have the final runs.

## What fits

All but the first row had the directories in memory, except for a cold node's. Times are ms.

| Nodes | State | The cold node | Commit, seeds | Limits met | What happened |
|---|---|---|---|---|---|
| 10, all on the disk | 3 GB | 750 MB | `519090a1`; 7659, 7604, 7606 | 1, 1, 1 | Tasks waited for the disk 47 to 56% of the time, and a signer for 0.9 to 2 s. Ordinary p99 was 186, 227 and 525, and the worst warm pair 5,900, 5,400 and 5,000. The cold node fell out, and answered a quarter of its queries. 309, 248 and 310 pairs were missing. The rotation and the reorg never ran |
| 10 | 3 GB | none | `519090a1`; 7610 | 8 | It took 105 GB of memory. p99 was 151 ordinarily, 423 and 470 at the peak, 319 after the failovers and 253 after the reorg. The worst pair was 819 |
| 8 | 3 GB | 750 MB | `519090a1` with the new rig; 8101 | 6 | 88 GB, and the machine 66% busy. The leader began blocks up to 2.1 s late. The cold node's p99 was 4,743 at the peak, and its threads queued about as long as they ran |
| 8 | 1 GB | 750 MB | the same; 8102 | 10 | 48 GB, and 45% busy. The cold node's p99 was 207 at the peak, and its worst pair 363 |
| **8** | **1 GB** | **873 MB, 53 for the state** | `76392e74`; 8111 to 8113 | 5, 8, 6 | The scenario as it stands |

No promise broke in any. A signer's state had only 192 MB in all of them, which `4fdf46a3` has since changed. The runs of 3 GB were not repeated after that.

**The run that met all ten was not kept, because its node was hardly cold.** A budget's other shares do not shrink with the state, so 750 MB left the state about a quarter of its size.
A nineteenth of 1 GB cannot hold a process at all. So `state_memory` sets the state's share alone, and the node gets the 820 MB beside it that `bench/peak.sh` allows.

Two faults of the rig were mended on the way:

- A second fault of "the leader" hit the last member to have signed, even if that one was down. A slow election would so have spared the successor. The event now waits for a running leader.
- Pages that the lab had written did not count against the cold node's cgroup. Its copy of the history is now dropped from the page cache.

## The release

Its lab has a real group, but cannot give it a history, break its leader or have it unwind. `bench/whole-job.sh` builds the present lab on the release's code, with a few edits by `sed`.
The only one to the node adds the seam that sets the state's memory. That share is more than the release would take at full size, where its default is 500 MiB. Nothing in CI builds this, so a change to the lab can break it.

## Why the cold node misses

In the three runs, 81 to 98% of the slowest 1%'s lag was the wait for the root. The signer took 46 to 97 ms of it, and the save under 25.

**At the peak it lacks cores.** While it was behind it ran about 135 ms for each block, and queued 80 to 90 more, since the other processes use its eight cores too.
As a control it got those to itself, on the same seeds. Its p99 at the peak went from 2,315, 548 and 475 to 217, 296 and 328, and the runs met 9, 10 and 8 limits.
The control came after the misses, on another machine of the same kind, so it stands beside them and not in their place. The release's node held the same peak on shared cores in two runs of three, at 230 and 238. Why is not known.

**The reorg is not a matter of cores.** With its own, the node's worst pair was still 2,183, 1,536 and 3,400 ms, where a warm node's was at most 617. On seed 8113 it stayed about 3 s behind until the run ended.
That run was profiled. The state's workers took 60 s of CPU, as a warm node's did, of which 27 read buckets. The sweep took 13. So a profile of the whole run shows no one step to blame.

A guess, not tested: 53 MB cannot hold the versions of 20 full blocks, which the 13 GB of a full-size node would, so the unwinding stores pages and reads them again. The trial with a larger share took the reorg in 363 ms.
If so, the miss comes from the scaling. A node on 17 GB in 890 MB [also took over 3 s](../results/one-node.md#a-cold-state) for such a reorg, but on slower links. A run that scales the waiting writes and not the recent versions would settle it.

## What it leaves open

- The leader's node, restarted after its power cut, goes live while it is still 2 to 4 s behind. No limit holds the signers' nodes to a worst pair.
- Eight nodes hardly need a relay, and the signers' copies to each other are not capped. [Many machines](proof-on-many-machines.md) answer for those.
