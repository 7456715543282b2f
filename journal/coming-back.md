# Coming back

## The problem

A node that had been away for longer than its peers keep blocks fell off a cliff. They kept 43,200, which is 72 minutes of the fast chain. The node then idled for up to 64 minutes, and fetched all 300 GB for want of 6 GB of blocks.
In scaled time, with 1 GB of state and real processes, a join took 66 s and such a return 194 s.

## How much to keep

| Option | Result |
|---|---|
| A larger count | Twelve hours of the fast chain are 432,000 blocks. At the peak that is 450 GB, and on a slow chain with a small state it is of no use |
| A time | It needs the signer's clock, and bounds no disk |
| A share of the state, with the blocks' mean size guessed from the headers in memory | The prototype. A burst of large blocks deletes hours of small ones for good |
| A share of the state's files, by the recorded sizes of the logs | Chosen. The store already lists each log's length, and the height at which it can go, so no format changes |

The share is a quarter, because replay takes two to four times as long a byte as a download. Beyond that a peer is better off with a state.

The 43,200 stay as a floor that never gives way. Every release kept them, and only a setting that is given may prune more. So the extra blocks never stop a node, but a disk that is too small for the floor does, as before.
Extra blocks do not reach across a skip, or the node would fetch a month of blocks only to keep a part of them.

## The skip

The long wait was there because a skip could not be taken back, and because a missing block looks like a slow link. Each reason now has its own answer.

| The wait guarded against | Now |
|---|---|
| A slow link | Peers must deliver 3 MiB of state before the block comes. That takes milliseconds on a link with room, and cannot happen on one without |
| A holder that is found a little later | The node goes on asking for the blocks, and goes back if they all come while that is still quicker |
| Peers that cause skip after skip | A rest before the third and later ones, as long as all but the last have taken. It is counted from the last chunk, so a node that is seldom away never meets it |

Going back at the *first* block was considered, and not built: one block every 30 s would then make the node close and open a store of 300 GB for ever. With all the blocks saved it needs nobody.
The two states are never open together, so the race costs no memory.

No rule can end the skips altogether. An honest peer with a short history looks just like one that withholds, and one honest peer must be enough. With the rest, their number grows as the square root of the time.

The waits of a *damaged* state still grow with its size, though no longer in doublings. What follows them is dear and cannot be interrupted: reading every block of an archive, or a replay from block 1.

## On real processes

One run each, with 1 GB of state in memory-backed files, on three cores of a busy machine. So they show waits and bytes, and nothing of a disk. The chains were made by `bench/scale`.

A node then waited only 10 s if all its peers claimed to have pruned the block. [It now waits 30](bugs/B3620-skip-on-the-peers-word.md), so the first two rows are out of date by about 20 s.

In the first five, one hour is a minute: the server uploads 19 MB/s, and a block has 200 KB.

| Case | Before | Now |
|---|---|---|
| Back after 117 s, to a server that keeps 72 s | 194 s, after 85 s away | 77 s: 10 of waiting, and a join. The limit is 100 |
| The same, and an archive comes 18 s after the start | | 33 s and 0.49 GB. It gave up the download at a tenth, and replayed |
| The same with no archive, killed 12 times at random | | live, and no kill cost a part of the download |
| A joiner that is killed after 45 s for 85 s, beside default history | | live 36 s later, with 0.64 GB more: no second download |
| The same joiner, beside a server that keeps 72 s | 306 s in all | 231 s in all: 30 of waiting, and the state again, since nobody has the blocks |
| Twelve hours, with default settings on both sides: 54,000 blocks that are 56/300 of the state | no block in 80 s, when the run was ended | 8.5 s and 0.21 GB, with no state fetched |

## Slices

`scenarios/no-archives-fast.yaml` has 4,000 simulated nodes and no archive. One comes back on 1 Gbit/s, and lacks 29,900 blocks of the fast chain in 15 stretches, which its link would carry in 27 s.

| | Seed | At the tip after |
|---|---|---|
| At first, with 7 µs a write | 66001 | 114 s. Applying alone takes 105, so the scenario now charges 1 µs |
| With 1 µs | 66001 | about 90 s: it had three quarters at 70 s, when the run was ended |
| Looking ahead, with 16 slots for holders and a window of 1 GB | 66001 | 46 s |
| And at most four dials for each such search | 66002 | 48.4 s. The scenario's limit is 45 s, so **it is missed** |

The node used to look for a stretch's holders only when it got there. It then stood still for a second or two at each, and drew on two to five ordinary uplinks. Now it finds the holders of up to six stretches ahead, and reaches 110 MB/s for seconds at a time.
The three changes of the third row were not measured apart. The window is not a change to the node: the simulator's was 256 MB, exactly one stretch, where a real node's is about one and a half times its `--memory`.
The last change has no gain that one run can show. In the run before it, the holders of three stretches vanished at once while the slots were overfull.

What stands in the way: the first 5 s go to headers and the first search. And a search sees only the peers of the node's peers, so a stretch may have one thin holder in sight. The window then fills behind it, and the rate falls to 35 MB/s.

## What is left

[Later work](returning-without-waits.md) removed more of the waits, and has the present figures.

- A node that is damaged and has also been away too long still salvages first.
- The blocks that are signed during a download take disk that the estimate of room leaves out. On a tight disk the download then pauses, and extra blocks give way only after a restart.
- A restart in mid-skip opens the old state, and waits its 30 s again.
