# The swarm

**The problem.** Tests of one package hold it to the faults that its author thought of. The
promises are about a whole node under several at once.

Each seed is a few nodes on the real stores for 156 simulated seconds, and costs about 0.4 s of
CPU. A seed enables only a few kinds of fault, because with all of them the node is always down
and nothing subtle happens. A third of the faults fall just after a signing, and a third just after
the newcomer starts. Half of the seeds shrink the node's windows, so that 300 blocks overflow them
as 9 million do the real ones.

## What it found

The first 8,000 seeds, on code that passed its own tests:

| Promise | Fault | Seeds |
|---|---|---|
| 5 | A signed header whose parent nobody has: each peer that woke from a rest was given that gap, refused, and rested again, so no payload was ever asked for | 2 in 2,500 |
| 5 | Found by writing that test the other way round: a heavier chain whose payloads are lost hid every node's blocks above the fork | |
| 2 | Saved heights fell across a restart during a first sync, or a start from a checkpoint | 5 in 1,600 |
| 2 | Bodies that had arrived were dropped when a window was full, and asked for again | 2 in 1,600 |
| 3 | A short branch that finality had ruled out made a node refuse queries | 3 in 1,600 |
| 5 | After rebuilding a damaged state, a node went live below a head at which it had answered | 1 in 1,600 |
| | Flipped bytes in all four copies of the block store's identity stopped a node from starting | 1 in 2,500 |

The worst of them, a node stuck for good, showed in one seed of 1,250. A few hundred seeds in CI
catch regressions; finding bugs takes thousands.

After the fixes, seeds 1 to 10,000 broke no promise and missed no block (`39942ff`), nor did
40,001 to 45,000 (`39db0ae`).

## Where the lab itself was wrong

More failures were the lab's than the node's. Each change to the checker was read by someone who
had not made it, and one was tightened as a result.

- A node may come upon flipped bytes long after it starts, so its saved heights may fall then.
- Blocks saved beyond a gap do not show in a status, but they are block data and renew a refusal.
- A node whose disk fails is halted for an instant before it stops.
- The heaviest block of a branch is not its last, if that one adds no weight.
- The simulated signer did not hand a restarted node the blocks of a branch that it flipped back to.

## Crashes that replay

Pebble's crashable file system was the obvious disk, and two things in it would not do. It draws the
unsynced data to keep in the order of a map, so a failing seed did not replay. And its copy marks
everything as synced, so a kill followed by a power cut could never lose what the first process had
left unsynced. Now a killed process is fenced off from the same files, and only a power cut makes a
copy, sector by sector in sorted order.
