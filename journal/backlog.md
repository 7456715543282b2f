# The blocks above finality

"Shared" is the 32-core Xeon at a load of 10 to 20, with four cores kept free; "quiet" is the EPYC. Each figure is one run, with seed 1 unless it says otherwise.
The runs are in `d759740e:results/state.md`.

## The problem

Final blocks are replayed in windows, which visit each bucket once and keep no undo. The 900 above finality need undo, and went one by one: each had its own walk
from the root, too few tasks to fill the cores, and its own cold reads. That was the last 15 s of `catchup-genesis`, nearly all the work after a short outage, and
the part that the time left could not foresee.

What stood in the way was one invariant. All of a block's undo records lay between two landmarks in the log, so comparing two addresses said whether a subtree had changed since a block.
A window goes through the tree and not through time, so its blocks' records come out mixed.

## Options

Only the last was built. The others failed on paper.

| option | |
|---|---|
| Undo for the window as a whole, and replay from its start to read inside it | A query at such a height would take seconds |
| Entries for every block, but pages' hashes only at the window's ends | Values stay exact, but proofs and snapshot chunks are lost inside a window. A reorg can make any of those heights one of the newest 32 |
| Hold the records in memory, and write them block by block afterwards | Pages that leave memory during the pass need their records' addresses at once |
| A height in each record | Whether a subtree has changed then takes a read. Undoing one block would visit all that its window wrote, and recovery undoes a lost branch one block at a time |
| **The block's place in its window, in the link to the record** | chosen |

A link had twelve bits for the record's size. Undo records are small, so one read of 640 bytes does as well, and the bits now name the block. A window writes the same records
that its blocks would have written, and reading, proving and unwinding cost what they did. The timelines that give every root already hold every page's hashes at every block.

A bucket splits once, at the end of a window, and not in the block that filled it. Readers never needed the true shape, only a consistent one, so the split counts as made by the last block that wrote there.
(That let a bucket grow without bound in the middle of a window, and [has been changed](state-integrity.md).)

| the store alone, shared, 3 GB | one by one (8c728b9) | as a window (d6c5ba2) |
|---|---|---|
| 900 history blocks, cached | 1.9 s, 5.5 s of CPU, 424 MB written | 0.7 s, 2.8 s, 214 MB |
| the same from the disk | 9.6 s | 2.9 s |
| 150 full blocks, cached | 2.6 s, 9.1 s of CPU, 830 MB | 1.0 s, 4.2 s, 383 MB |
| then undoing the last full block | 0.03 s | 0.03 s |

That is under 2 µs a write, as in a final window. Such a window leaves its cleaning to the background, as the tip is near. It takes whatever is saved and never waits to fill.

A catch-up then ended with a small final window and one above finality, each of which read the whole state. If one window can hold both, the last final blocks now get undo that nobody needs.

## The disk's peak

A pruning node should stay within twice its state plus the blocks that it keeps, 9.4 GB in `catchup-genesis`. Sampling each second showed the peak just before the download ends:
the blocks kept, 1.1 GB more ahead of the head, and a window's new records beside the old.

| quiet, seed 51 | time to tip | peak |
|---|---|---|
| before (8c728b9) | 95.9 s | 9.41 GB |
| the backlog as a window, and windows written back as they run (acda9a3) | 85.9 s | 9.44 GB |
| **and three windows' diffs ahead, not four** | 83.0 s | 9.24 GB |

The margin is smaller than the spread of earlier runs (9.3 to 10.4), so this is not yet safely met.

*Wrong guess:* that a slow checkpoint kept two windows' garbage on the disk. Writing back early changed nothing on this disk. It stays, because it costs nothing and a slower one should need it.

*Not done:* counting `--history` from the highest saved block and not from the head would take off the whole 1.1 GB. But a node promises the blocks below its head, also while it catches up.

## With the relay of segments: the offers of those who are behind

`betrayal-in-reorg` took 10 to 12 s, though nearly all nodes needed under 9. The slowest nodes were traced tick by tick. Each had moved 15 to 23 of its 35 stripes to one parent,
and that parent was the one *furthest behind*, with 65 segments still to send, while its other parents had finished and stood idle.
Offers are means over segments that are complete. In a backlog a node that keeps up measures seconds of delay and says so, and one that has completed nothing still offers its calm times.

Simulated at 5359e57: 128 nodes, 30% Sybils that turn, a reorg of 20 full blocks, seeds 5 to 10 (5 to 8 where there are four runs). These are trials.

| | Seconds until all are on the new chain | Copies |
|---|---|---|
| As it was | 7.3, 7.5, 9.2, 7.9, 7.9, **12.4** | 1.37 to 1.41 |
| No moves while the downlink is full | 6.8, **13.4**, 9.3, 8.0 | 1.33 to 1.36 |
| Offers that include the present backlog | 8.4, 8.9, 8.4, 8.1 | 1.37 to 1.44 |
| **The toll for each stripe from one parent grows with the backlog** | 7.4, 7.7, 7.4, 7.9, 7.8, 7.7 | 1.34 to 1.38 |
| The same, and the toll for the parent's queue six times as high | 6.9, 8.2, 6.7, 7.3, 7.6, 7.4 | 1.35 to 1.38 |

The fourth was kept, as the smallest change that removes the stragglers. It could have handed stripes to parents that drip. With half of 100 nodes dripping, four seeds took 9.2 to 16.2 s, against 8.8 to 16.7 and one run that had not recovered at its end.

**Wrong guesses.** A third of what a slow node receives in a backlog is waste from moving routes, so stopping the moves looked like the cure. It saves 7% of the bytes of a calm reorg, and makes the last node later,
because a node also cannot leave a bad parent. Honest offers looked like the cure for the cause, but they bring news to every neighbour at once, and all move together.
Six or twelve more spare stripes during a backlog changed nothing.
