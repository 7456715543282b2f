# A node whose cores are withheld

**Decision.** The sweep of a state in the page cache stops yielding to blocks once half of the allowed debt is due, and a task logs the values that it displaces together.
With the worth of 2.5 cores, taken in slices from eight, a node now keeps pace with the peak, about 0.3 s behind. **With much less it still falls behind.**

## The problem

On [a hundred machines](where-the-time-goes.md#after-the-starved-leader-and-the-starved-sweep-were-mended), those that lost three fifths of their CPU waited seconds for their roots. A cgroup's quota stops all threads together, and had not shown that.

## The rig

[`withhold.py`](../bench/withhold.py) takes each core for 5 to 30 ms at random, here for 69% of the time. The node has 330 MB of state, five or six neighbours and a full block every 100 ms.

```sh
onenode prepare small --history 10 --windows 1 --full 905
taskset -c 8-10 onenode run --neighbours 5 --bursts --interval 100ms --mbit 1000 --warmup 2 --idle 200 --loaded 0 \
    --beside 'taskset -c 0-7 bench/withhold.py 0.69 $DURATION $PID' small taskset -c 0-7 tessel
```

At first that showed nothing: last byte to answerable took 13 ms at the median and 46 at p99. Linux moves a thread off a core that it knows to be taken, which a guest cannot.
With each thread tied to a core, it took 436 and 870. That is harsher than a hypervisor in one way, since two threads may share a core while another is free.

## Where it waited

| Of 8 s in Go's trace, before the changes | The goroutine that applies | The sweep's |
|---|---|---|
| Running, or in a system call | 2.9 | 3.6 |
| Waiting for the other | **2.7** | **3.8** |
| At the value log's lock | 0.7 | |
| At the end of a pass, for the slowest worker | 1.1 | 0.1 |

So the join of eight threads was not the largest wait, as I had guessed. The sweep gave way to each block, until a block had to wait for it, and the two took turns: [B4050](bugs/B4050-blocks-and-the-sweep-took-turns.md).
A state that is read past the page cache still has them take turns, since there they compete for the disk.

## What it gained

Real nodes, three side by side on a machine of 32 cores that ran nothing else, 200 blocks each. That machine's own host withheld more. "Before" is the same build with both changes switched off.

| Last byte to answerable: median, p99, ms | First round | Second | Third |
|---|---|---|---|
| The machine's cores waited for its host, s | 128 | 3 | 61 |
| `1757ca8f` | 5,348, 12,485 | 1,076, 2,383 | 2,112, 5,071 |
| Before | 1,696, 8,207 | 454, 1,120 | 669, 3,042 |
| **After** | **1,339, 9,895** | **126, 284** | **216, 678** |
| *Between those rounds, on top of "after"* | | | |
| The cores waited, s | 14 | 5 | 29 |
| Two or three waiting blocks applied together | 117, 447 | 115, 370 | 182, 434 |
| A buffer of 1 MB for the value log | 116, 299 | 95, 270 | 366, 938 |
| Both | 128, 835 | 129, 350 | 167, 439 |

In the first round no build kept pace. The last three rows show no clear gain, and were left out. The first of them is "Try applying two or three waiting blocks together", which would also delay the oldest block on a calm node.

The two changes were timed apart only once, on a busy machine. The first alone gave 147 and 626, and both 183 and 597, against 262 and 550 or 436 and 870 with neither. So the second has no proved gain of its own.
Fewer threads did harm: with `GOMAXPROCS=4`, before the changes, it was 1,089 and 3,388.

## What stands in the way

A block needs 95 ms of the 250 that are left, but each hand-over between threads meets a withheld core two times in three, and then waits 10 ms. A save alone takes 90 to 130 ms at p99.
A later trace was of a bad run (216 and 2,414 ms) on a busy machine, with waiting blocks applied together too. There blocks waited 0.7 s of 8 for the sweep. All workers together waited 3.3 s for the logs' locks, which are held during writes, and 0.9 for the heap's.
None of this has been run on the hundred machines, nor with a cold state on withheld cores.

With its cores left alone, a cold node of 2.9 GB under 5,000 queries a second took 32, 54 and 38, 56 ms before the changes, and 31, 42 and 44, 210 after. That was on a busy machine, and in the last of those its saves took 94 ms at p99, against 14 to 18.
