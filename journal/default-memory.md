# A memory budget that follows the machine and the state

**The problem.** `--memory` was 1 GiB on any machine. That gives a state of 300 GB 0.17% of its size, and its tree needs 2%. At that share a write took 2.9 reads and a block 300 ms, so default settings could not hold the peak.
Even a budget that was set lost a third of a container, and `memory.high` was not read.

**The decision.** The state says what it needs and what it can use (`statedb.Demand`), from its size alone. The node answers when the state opens, again and again while it loads, and whenever the head moves. So a state that is being fetched or replayed gets more as it grows.
Only the state's share grows. The others stay those of 1 GiB, since they are bounds against attack and do not depend on the state.

| | Of the keys and values | |
|---|---|---|
| Needed | 2.3% | Below it the sweep is at its cap, and pages go to disk. The node then reports `low-memory` |
| Wanted | 5.2% | Above it the sweep is at its floor, so the node takes no more |

## Sharing a machine

| Option | |
|---|---|
| A share of the machine, fixed at the start | Not built. Three nodes would take it three times over |
| What it holds and all that is free | Not built. A budget fills over minutes, so every node would count on the same free memory, and a burst of replay would claim it at once |
| The same with half of what is free | Not built. A lone node would lose 13%, and three would still claim too much |
| A file in which nodes list their claims | Not built. It does not reach across containers, or cover an execution client |
| **The same share of what is usable as it has of what is in use** | Chosen. The shares sum to the whole, whatever the other programs are, and a lone node gets all |

The rule holds for the machine and for each cgroup above the process, and the least counts. A node uses most of its budget, so its share rises until the pool is nearly full. If another program grows, the share falls, and the state stores pages until it fits.
It then moves its nodes out of the last slabs of its heap, and returns those to the system ([B3640](bugs/B3640-memory-never-given-back.md)). It keeps seven eighths of the grant, so that this does not recur at each small fall.
Releasing the gaps between nodes in place was not built: most are smaller than a page of the system's, and the slabs are in huge pages.

It was tried with three processes in one real cgroup of 10 GiB (version 1), each with the node's rule and a stand-in for a state that wanted 14 GiB. They started together. Another program then took 3 GiB in 6 s, and later left.

| A node counts as its own | The three held, MiB | With the other program |
|---|---|---|
| What is resident | 600, 6,000 and 600 | 700, 2,100 and 700 |
| **The state's heap, and all its other shares** | 1,900, 2,600 and 2,900 | 1,400, 1,600 and 1,700 |

Nothing was killed in either. I had guessed that any split would be stable. But a small node leaves more of its budget unused, so the largest took all. Counting the unused shares turns that round, and the nodes slowly even out.
Their budgets can then exceed what is usable by those unused shares, which the spare memory covers. Version 2, and so `memory.high`, was tested only on copies of its files.

## The sum of the budgets

This is why the process stays within its budget + 256 MiB. The figures are MiB.

| `--memory` | State | Headers | Blocks | Peers | Segments, and cutting chunks | Calls, and their caches | Connections | `--metrics` | An idle node | Sum | Limit on the heap |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 32 | 16 | 8 | 4 | 36 | 48 | 42 | 20 | 20 | 32 | 226 | 240 |
| 256 | 144 | 20 | 32 | 64 | 48 | 42 | 48 | 20 | 32 | 450 | 464 |
| 1,024 | 500 | 64 | 128 | 128 | 80 | 132 | 144 | 20 | 32 | 1,228 | 1,232 |

Segments and chunks are counted as measured, at a full block every 2 s. The sum leaves out the further segments of a faster chain or a reorg, a long catch-up's window of diffs, and callers of `--submit` and the admin socket.

## A signer's state

It had 192 MiB on any machine ([B4220](bugs/B4220-signers-state-had-fixed-memory.md)). It now starts with that, and grows by the same rule, which both take from `sysres`.
An embedded node grows only after `TuneRuntime`. For a signer that would have left the default too small, so it grows always, and changes no setting of the process.
The state is on Go's heap, and the collector lets garbage grow in proportion to that. So the signer divides its share by what `GOGC` allows, and first takes off what the rest of its program holds. By default it thus needs twice the memory that a node does for the same state. `GOGC=25` makes that 1.25 times.

A lone signer without a journal signed blocks of 1 MB back to back, on a state of 14 GB that had just been imported. Its files were in memory, its node was a stub, and it had three cores of a very busy machine.
All of a block's writes came just before `Seal`. This is one run, so a trial: 1,200 blocks with the old budget, and then 2,400 with the new. Each range is of stretches of 300 blocks.

| | 192 MiB | The default, about 730 MiB |
|---|---|---|
| From the call of `Seal` to the signing, median | 39 to 48 ms | 31 to 37 ms |
| The same at p99 | 61 to 89 ms | 53 to 66 ms |
| CPU for a block, with making it | 100 to 126 ms | 84 to 98 ms |
| Written for a block | 15.6 to 18.2 MB | 6.2 to 6.4 MB |
| Reads for a block | 3,600, rising to 4,800 | 3,600 to 3,700 |
| Resident | 0.6 GB | 1.3 to 1.6 GB |

The tree was still growing at the end, so the second column may be a little better than a long run's. A read costs no wait here, and 192 MiB is 1.4% of this state and 0.07% of a full one. No signer has been measured on a disk, or at full size.

## What it does not cover

- The first GiB is taken without asking, as before. A machine needs that for each node.
- A program that takes the spare memory within a few seconds is quicker than the node, which has to write the pages that it gives up. Nothing is given back amid a window of replay, or while a branch holds the old tree.
- A replay from genesis gains from more memory than the tip does, and from a larger share for headers. That still takes `--memory`.
- An embedded node grows only after `TuneRuntime`, as the rest of the process is not its own. A `GOMEMLIMIT` bounds the growth.
