# The tail on rented machines

## The questions

One machine can imitate a hypervisor that withholds CPU, but has no real one, and holds about fifteen nodes at the peak.

1. How long are a real hypervisor's stalls, and does [`withhold.py`](../bench/withhold.py) resemble them? Eight machines can say, and they rehearse the rest.
2. Does `hosts-peak` meet 300 ms at p99 on 100 machines as they come, and how does `695a081f` do on the same ones? They run in turn, three times each. No machine is picked for being calm.
3. How long do the brief's betrayal and herd take on 1,000 nodes, ten to each of those machines?

[The results](../results/network.md) have the figures against their limits. The method is that of [the first table](where-the-time-goes.md#the-method). All machines were virtual, with eight cores, and their traffic went through tunnels that use those cores.

## The stalls

Eight machines lost next to nothing, so the first question needed the hundred too. A thread of the highest priority slept for 10 ms at a time during the peak, and noted how late it woke.

| The machine's CPU that was withheld | 0 to 3% | 15% | 32% | 50% | 64% |
|---|---|---|---|---|---|
| Late, in ms: p50, p90, p99 | 0.1, 0.2, 0.5 | 0.1, 0.5, 2.4 | 0.1, 2.0, 6.1 | 0.3, 4.6, 13 | 0.8, 6.2, 17 |

So real stalls are shorter than `withhold.py`'s 5 to 30 ms. But it leaves out that such a host is also slow to supply fresh pages, and that the kernel's own threads stall.

## Where the time goes

These are the 180 blocks from 13 to 31 s of `hosts-peak`, in ms from the header's time. Each cell has seeds 8211, 8212 and 8213, and the builds ran in turn on the same machines.

| | Before: `695a081f` | After: `856f92e6` |
|---|---|---|
| **Tip lag: typical** | **166, 278, 141** | **138, 146, 134** |
| **p99** | **560, 1,493, 273** | **270, 292, 682** |
| **The limit: typical; p99** | **57; 135** | the same |
| *When half, 90% and the last of the nodes, for the median block* | | |
| The signer had released it | 84 · 211 · 69 | 44 · 51 · 41 |
| had its header | 135, 169, 209 · 264, 296, 338 · 119, 150, 189 | 91, 126, 165 · 100, 138, 181 · 84, 122, 160 |
| had all of it | 156, 218, 250 · 267, 303, 351 · 131, 177, 219 | 131, 190, 219 · 140, 192, 241 · 128, 187, 230 |
| had saved it | 161, 222, 264 · 271, 312, 375 · 135, 183, 229 | 137, 195, 228 · 145, 200, 265 · 133, 193, 239 |
| answered at it | 166, 227, 297 · 278, 326, 434 · 141, 186, 246 | 138, 197, 231 · 146, 202, 275 · 134, 194, 245 |
| The long tail, from 90% to the last | 70, 108, 60 | 34, 73, 51 |
| *The mean of the first 90%* | | |
| Lag | 183, 366, 140 | 140, 148, 153 |
| waiting for the signer | **93, 305, 74** | **45, 58, 61** |
| for the header's flight | 43, 42, 41 | 38, 39, 37 |
| for the rest of the block | 37, 4, 15 | **49, 44, 48** |
| for the save | 5, 6, 5 | 6, 5, 5 |
| for the root | 4, 8, 4 | 1, 1, 1 |
| meanwhile computing, summed over threads | 243, 470, 178 | 188, 188, 187 |
| queued for a core | 51, 102, 35 | 39, 40, 42 |
| in fsync | 50, 137, 32 | 26, 35, 36 |
| its downlink busy; its uplink | 34, 72, 25; 35, 81, 25 | 27, 30, 28; 26, 32, 27 |
| *The mean of the slowest 1%* | | |
| Lag | 617, 1,559, 305 | 288, 334, 748 |
| waiting for the signer | 81, **1,488**, 142 | 48, 83, **666** |
| for the header's flight | 46, 49, 86 | 75, 78, 52 |
| for the rest of the block | **476**, 4, 30 | **156**, **121**, 4 |
| for the save | 7, 7, 23 | 7, 34, 13 |
| for the root | 6, 10, 19 | 1, 9, 11 |
| its machine's CPU that was withheld, % | 7, 6, 19 | 6, 24, 7 |

The limit is each pair's floor: the direct flight, and the block's bytes through the narrowest link. It allows nothing for a commit, whose least is 13 ms.

**These machines were calmer than last time,** with 5 to 6% withheld against 12 to 17. So the wait of 400 to 1,000 ms for the root, [which was the tail then](proof-on-many-machines.md#the-peak-on-100-machines), did not show in the release either, and the two sets of runs do not compare.

**The signer was the tail.** Two earlier runs on other machines, at `3c2c5d39`, had only the state's first two rules. Their p99 was 266 and 991 ms. Pairs waited 107 ms for the signer when the near member lost half of its CPU, and 283 when the leader also lost a third.
The leader's packets were then being lost, it seems, since a calm member waited for repairs too. The release's commits queued alike on seed 8212. The new code's did not, under a leader that lost as much.

**The typical pair gained less than the signer did.** A block's segments used to spread while it committed. They now [are coded beside a shorter commit](commit-in-one-round-trip.md), and the wait has partly moved to the rest of the block.

**The last were last** because of distance and the relay in the first two new runs. In the third, six blocks in a row took 540 to 790 ms to confirm, while the members answered in 45. The leader's own saves were slow in that second, so I take it for one stall of its disk.

## What each change gains

These were timed apart on one machine. Only their sum ran on a hundred.

| Page | Its gain | What it did not gain |
|---|---|---|
| [The commit](commit-in-one-round-trip.md) | From signing to release, 55 ms became 27, and 101 became 52 with two starved members | CPU; a starved leader's last segment |
| [The state](stalled-threads.md) | A starved node's time to its root halves, and a cold one holds short trials that it lost | CPU; long runs on a busy host |
| [The save](the-save.md) | With fsyncs of 20 ms, p99 of 125 to 182 ms became 46 to 48 | Anything on a fast disk with CPU withheld |
| [The relay](starved-relays.md) | A starved node takes no block twice | A proved gain in a reorg |
| [CPU outside the state](cpu-outside-the-state.md) | About 3% | The aim, which was half |

## A regression that only the long run showed

After the failover the release was the quicker in all three pairs. One machine lost 47 to 58% of its CPU in every run, so it compares the builds:

| Last byte to answerable there: median/p99, ms | `695a081f` | `856f92e6` |
|---|---|---|
| 13 to 31 s | 76/296, 87/365, 55/275 | 30/81, 36/174, 23/141 |
| 46 to 55 s | 78/205, 101/238, 116/327 | 130/405, 454/1,060, 126/483 |

I first blamed the slower pace of a starved sweep, and then the debt that it may run up. Switching either off made it worse. A trace then showed [B5891](bugs/B5891-races-rewrote-the-sweeps-pages.md).

These are trials of `onenode` on an empty state on disk, three at a time, with 55% withheld in slices of 1 to 10 ms. Each page that the state wrote cost ten hashes of 2 kB, to stand for a host that is slow to supply pages. Each figure is one run.

| p99, ms | The first 300 blocks | The next 300 |
|---|---|---|
| `695a081f` | 356, 688, 568, 987 | 560, 579, 976, 1,143 |
| `856f92e6` | 54, 69 | 1,076, 1,396 |
| with the sweep at its whole pace | 72 | 3,420 |
| with no more debt than the release allows | 96 | 2,562 |
| with no racing | 70 | 434 |
| with no step of the sweep raced | 66 | 177 |
| **With the fix** | 58, 66, 55, 64, 65 | 206, 334, 322, 526, 240 |

With 65% withheld and dearer pages the fix still took 3,211 ms in the second half, and the release 4,176 and 11,723. The fix has not run on many machines.

## 1,000 nodes

The betrayal took 42 s, and 29 with the release. The new build's machines lost more CPU, 9% against 7, and its publisher was slower: later blocks waited 324 ms for the lab's signer, against 35. Its nodes took 324 ms of CPU a block, against 304.
So I ran it on one machine: 30 nodes on three cores, with seeds 1 to 3, and nine such networks side by side.

| | Until the last node had switched, s | CPU a block, ms |
|---|---|---|
| `695a081f` | over 50, 50, over 50 | 123, 119, 123 |
| `856f92e6` | 48, over 50, 33 | 128, 130, 117 |
| The same with no racing | 44, 43, 37 | 119, 112, 111 |

That shows no loss against the release. **But racing costs 5 to 16% of CPU where the cores are full, and gains nothing there.** A node cannot yet tell busy cores from withheld ones.

The herd's bystanders took 15 s, against 41 last time. The release did not run beside it, and these machines were calmer, so that is no proved gain.

## What stands in the way

- **One stall of the leader's disk decides a run.** The members had the entries, but a leader confirms nothing that it has not saved. Two late blocks of 180 are over 1% of the pairs.
- **The changes of pace.** In the first 3 s of the peak, and under a new leader, the slowest 1% wait 420 to 660 ms for the rest of the block. [A rule for the first](starved-relays.md) gained in the simulator, and was left out for want of trials under attack.
- **A state that splits at a marked depth** rewrites those pages under the lock. With 55% withheld that held it for 60 to 150 ms at a time, for several seconds.
- **CPU.** A block at the peak takes 101 to 106 ms, as before. Halving it needs another format of the state, and fewer small packets. The betrayal's time follows what is left, so it stays far from 10 s at ten nodes to a machine.
