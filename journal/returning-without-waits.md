# Returning and joining without idle waits

Four waits were left after [the first work on coming back](coming-back.md), and taking a snapshot cost too much CPU. Figures are of real processes unless they say otherwise, on a machine whose 32 cores had a load of 40 to 100.

## Where a return from a minute of the peak goes

One cold node at `1757ca8f`, on 8 cores with the disk to itself, and three neighbours on 3 busy cores. The run was ended after 99 s, 116 blocks behind.

| From the start | What the node did |
|---|---|
| 0 to 2.5 s | Opened its state, reading 760 MB. It had its three peers by then, and a third of the headers |
| 2.5 to 3.5 s | Fetched the other headers and the first 64 blocks, and began to apply |
| 3.5 to 5.5 s | Filled its window of 256 blocks, at the link's rate |
| All the rest | Applied 14.7 blocks a second, or 59,000 writes, while 10 arrived. At every sample over 100 saved blocks were waiting |

Meanwhile it read 520 MB/s, wrote 135, and kept 1.85 cores busy. Saving blocks and reading their diffs back are about 25 MB/s of that, by arithmetic. The rate did not change when the download ended and only the relay was left.

**So no second after the fourth is idle, and I changed nothing.** I had expected a starved applier, since the store alone does 82,000 to 124,000 writes a second. But the higher figures are of final blocks, and a minute's absence has none. The lower were on a quicker disk, and for 300 blocks.
45 s need 102,000 writes a second for 1,080 blocks, and 32 s need 128,000. At 34 MB read a block, even a disk of 700 MB/s gives 82,000. The store must read less.

The rig is harsher than full size in one way. Its reserve for resting the sweep shrinks with the state, to about 50 blocks, where 300 GB would have 2,000. The absence does not shrink.

## A download that lacks a block

It could be kept beside a new one only with room for both, and only once. Otherwise it waited for up to an hour, since [giving it up after 30 s lost saved work](bugs/B3771-download-dropped-for-a-late-block.md).

| Option | Result |
|---|---|
| Add up the time with peers, so that outages do not begin the hour again | Still an hour |
| A third directory, and give the old download up when its room is needed | Not built. On a tight disk that is at once, which is B3771 again |
| **Begin again in place** | Chosen. Every part is missing again, and stays until a later chunk replaces it |

So the wait is 30 s at any size, and the two waits for special cases are gone. The manifest lists what each earlier attempt still lacks. If an attempt's blocks come, the node resumes it with all the chunks that have come since.
Parts that no attempt has are fetched first, so nothing is fetched twice for as long as there are any.

Replaced parts are garbage in the extent log, which is given back only from its start. They usually die in that order. If garbage ever exceeds the free disk and a sixteenth of the state, the import sweeps. In a test with parts in random order, the log stayed within 1.25 states.

My first version left the download at the timeout, as a skip does. It then asked for no block until a new chunk had come, and `TestOneLateBlockDoesNotCostAWholeSnapshot` failed. Now the first new chunk does the restart.

A joiner in scaled time that was killed after 45 s, and came back when its blocks had been pruned, began again after 12 s, and was live after 97 s, where a join took 81.

## The 30 s before a skip

A node may skip only after 30 s without its block, [whatever peers say](bugs/B3620-skip-on-the-peers-word.md). But it need not idle. If all say that they have pruned the block, its sample of the state begins after 10 s, and is kept in `incoming/` while the old state stays in use.
If the block comes, the node replays and deletes that. So their word costs a download, with the usual rest after it, and never a root. Beginning before 10 s was not tried: the search for holders takes that long, and most returning nodes find one.

The scaled return is of one server with a cap. That cap came to count packets' headers on the same day, so the old `19MB` now carries 16.9 MB/s of answers, and `21400kB` the former 19. I give both.

| Cap | A join | Back, idle for 30 s | Back, with the early download |
|---|---|---|---|
| `19MB` | 81 to 89 s | 121 s, with the state at 113 | 102 and 104 s, with the state at 97 and 96 |
| `21400kB` | 70 to 77 s, with the state at 67 to 70 | not run | 88 s alone, and 96 and 97 three at a time, with the state at 84 to 87 |

So it gains 16 s of the 20. The last 4 to 11 s apply 400 blocks above finality on shared cores. The node also fetches some 100 MB of final blocks above the missing one, which are of use only if that comes.
I thought that the relay's parity took a share of the link too. Leaving the relay during a download changed the rate by nothing, and was not kept.

## Headers beside the state

| Option | Result |
|---|---|
| Check one signature of each answer, link by hashes, and check the rest later | Not built. Saved headers would need a mark, and could not be served meanwhile |
| [A mark on the download](joining-at-scale.md#signatures) | Not needed. The saved runs of final headers already show whether its lowest chunk is linked |
| **Import chunks of certified blocks, and give the download no root until it is linked** | Chosen. It cannot end before, and then recovery takes it up as after any start |

A wrong certificate costs that download and no more, since the whole state's root is checked at a linked block. With under a window of headers to link, the node waits as before.

With three million headers and 1 GB of state, the first chunk came after 3 s and not 113, and the node was live after 109 s and not 152. That is one run each, on 2 cores, from one server with 40 MB/s. Other tests shared those cores in the slower run's last minute.
Beside the signatures the state came at only 7 MB/s, since both wait for the same two cores, and a request takes up its one peer's pipeline until it is checked.

## Holders of slices

A trace of the returning node showed three faults. A stretch with one thin holder got no second search until it held up the window. Searches went six stretches ahead, beyond the window, and their dials evicted holders that had yet to be used. And holders of finished stretches kept their slots longest, since they had served last.

These are simulated. The small network has 1,000 nodes and slices of a hundredth, seed 1. The link would take 27 s, and the limit is 45.

| | Small | `no-archives-fast`, seed 66101 |
|---|---|---|
| Before | 43.2 s | 59.0 s |
| Five stretches share the slots, and the holder that is needed last goes first | 42.5 s | |
| And stretches with no holder go first, in turn, every 0.6 s while blocks come | 37.3 s | 46.1 s |

The second row gained little, because the current stretch's next height kept rising, and so took every turn.
The limit is still missed, on the one seed that was run, and that run was not traced. In the small network the rate still dips to half the link while a stretch with one thin holder holds up the window.

## The CPU of taking a snapshot

1 GB onto the disk, on 8 cores in a cgroup of 700 MB, from one server on loopback. One run each, in a row; runs of one build differ by up to 0.6 s.

| CPU a GB, s | Taker | Server |
|---|---|---|
| `1757ca8f` | 8.2 | 4.7 |
| The kernel joins a sender's packets (`UDP_GRO`), with other work on the socket's reader | 7.1 | 3.1 |
| The rooms of history's fragments are used again | 6.3 | 3.3 |
| A chunk is walked twice and not five times, and laid out without a list of its entries | 6.3 | 3.0 |

The last shows only in the profile, as 2.6 s for 2.9. Prefetching the entries made their hashing a tenth slower, and was not kept.
**Loopback flatters the first:** it hands over the sender's whole runs, and the server no longer cuts them. A real card joins only the packets of one poll, which was not measured.

What is left of 6.1 s: 0.8 of SHA-256 and 1.8 of staging and laying out around it, 1.1 for packets, 0.6 to write, 0.6 to allocate and collect, and 0.5 to wake threads. No line is a fifth of the whole but that staging, which follows from eight hashed blocks for each key.

## The tests that changed

| Test | Why |
|---|---|
| `TestAnInterruptedDownloadIsTakenUpAgainOnceItsBlocksCome` | It allowed a node without room to lose its download. `TestADownloadThatLacksABlockIsBegunAgainInThirtySecondsAndLosesNothing` allows none to |
| The case "much would be lost" of `TestASnapshotIsBegunAgainSoon…` | Nothing is lost now, so a large download must also begin again soon |
| The helper `skipLarge` | It waited to see an empty download, and a skip may now begin with a full one |
