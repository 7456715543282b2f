# Moving the head

## Nine million headers, and which of them are final

Replay is fast only without undo, and that is safe only for blocks that are final. A signature does not show that: the sequencer signed every
losing branch too, and a hostile peer can serve one. Only hashes that lead down from a certificate do.

| Option | Why not, or why |
|---|---|
| Fetch upwards and replay whatever lies below the certificate's height | wrong: an orphan at height 100 would be applied with no way back |
| Fetch upwards, with undo until the certificate is reached | all of history at the speed of the tip |
| Keep every header in memory until they link | about 450 bytes each, so 4 GB |
| **Link from the certificate down, and let linked headers go to disk** | chosen. A final header has no rival, so its height alone finds it again |

Only the last was built; the others fail on paper. Its price is that a new node fetches no payload until its headers have linked. A node with no
certificate, or one whose block nobody has, still follows the chain upwards, with undo.

`BenchmarkCatchUp` takes near-empty blocks through linking, saving, loading and replay on one goroutine and a real disk, without signatures:

| One machine, busy with other work, `89c293d` | µs a block |
|---|---|
| 1,000,000 blocks, three runs | 13.3, 14.5, 15.2 |
| 4,000,000 blocks, one run | 13.6 |

The cost does not grow with the history, and comes to about two minutes of one core for 9 million blocks. No part of it was above a quarter
in the profile, so we left it alone.

## The tip

- **Saving and root-checking run side by side**, and the head moves when both are done. So the state can be at a block that a power cut then loses. Recovery
  had to handle that anyway, since a lazily written state may be on any branch that has since lost: it unwinds until the store vouches for it.
- **A header waits up to 750 ms for its payload**, so that a block is one fsync.
- **So does a certificate.** We expected that to show in the lag of small blocks on slow disks. It barely does; we kept it because it halves the fsyncs.

| Simulated, 150 nodes, 40 blocks, seeds 1 to 3: p99 in ms | Certificate saved at once (`396d258`) | With the next block (`4a58de1`) |
|---|---|---|
| full blocks | 354, 347, 357 | the same |
| full blocks, fsync 30 ms slower | 355, 355, 361 | 355, 353, 361 |
| near-empty blocks | 400, 366, 320 | the same |
| near-empty blocks, fsync 30 ms slower | 372, 335, 393 | 370, 333, 385 |

The second row also shows what running the two side by side is worth: 30 ms more of fsync moves a full block's p99 by under 10 ms.

- **A rival is validated on a private branch of the state**, up to its first block that wins. Queries go on meanwhile, and an invalid rival costs none. That now begins [while it arrives](reorg.md).
  A node is `unwinding` only when a certificate has ruled out its head.
- **Lighter chains are fetched only once the best has sent nothing for 2 s.** Fetching all at once wastes the old branch in every reorg; never fetching them lets one
  withheld header stop a node.

## How it is tested

The tests run the real store and state on a disk in memory, with jobs in a seeded order, and compare every answer with a map.

| Fault | Cases |
|---|---|
| A power cut before each fsync, rename and deletion of sync, reorg, flip back, unwind, pruning and snapshot, keeping none, half or all unsynced pages | 298, and each again at every such point of its own recovery |
| One failed write; one failed fsync | 406; 259 |
| One flipped bit, across every file | 220 |
| Random forks, invalid blocks, certificates, chunks and power cuts (`FuzzEvents`) | 60 scripts in the suite; 8,000 passed at `89c293d` |

All the scripted fault tests passed the first time, which we did not believe. Of five deliberate bugs they caught four, and the fifth got a test of its own.

## What they missed

The real bugs were found by random runs, mostly where two features met that had each been tested alone.

| Found by | Bug |
|---|---|
| Real processes under faults | The first chunk of a snapshot was accepted at a final block that was not yet linked to the checkpoint. The root moved above the missing headers, and the node sat still. |
| The swarm | `saved.headers` fell across a restart, as headers above finality were not counted while history waited on disk. |
| The swarm | `saved.bodies` was counted from a snapshot's first chunk, which a power cut can take back. |
| The swarm | After rebuilding a corrupt state the node went live two blocks below its old head, which the three-block rule allows and the head's own rule does not. |
| The swarm | Payloads that had been asked for were dropped when saving lagged, and asked for again. |
| The swarm | Queries were refused when finality ruled out a block that had been applied but never published. |
| `FuzzEvents`, 6 of 4,000 | A dead branch as long as the header window hid the gap below a distant tip, for good. |
| `FuzzEvents`, 2 of 4,000 | A restart forgot that the state on disk was on a losing branch, and pruning took the diffs needed to leave it. The node then fetched a snapshot, and a second crash lost its base. |

### One withheld chain, four ways to stall

Seed 21190 of the swarm left a node stuck beside an honest peer, asking it again and again for the parent of an orphan that nobody had. The stages' own
test of a withheld chain passed, because its peer answers whatever it can and never tires. With the real fetcher and one peer, a heavier chain that nobody
supplies stopped the node for good, for four separate reasons:

1. A peer that failed to supply one gap was made to rest, and on waking was asked for the same gap. Now it is spared that chain, and is free for others.
2. The best chain's payloads always came first, with the same result. Once it has gone quiet, the order of it and its rivals is now drawn.
3. A peer's tip was looked at only if it beat the best header known. Now it need only beat the head.
4. The honest peer learnt the withheld headers from us, took them for its best chain, and so stopped claiming the blocks that it had. A node now offers
   its head's chain.

## Readers and the state move at different moments

Jobs change the state on other cores, and readers go by what the stages last published. We had thought the gap too short to matter, and refused queries that fell into it.
The [audit](audit.md), querying without a pause on real processes, was refused 1,722 times in 108 reorgs of one block, and now and then at `"finalized"`. The simulator cannot show this,
since its jobs and its readers never overlap.

For finality, the state is now told only what has already been published. For a reorg, a reader that finds the state ahead waits for the next publication, for at most a second:
none was refused in 123 reorgs. Answering at the old head instead would mean keeping the abandoned branch readable after the switch, and was not built.

## Limits

- Headers above finality stay in memory. If finality stalls that is about 20 MB a day; undo grows on disk.
- A node that has just started stays `syncing` for as long as it knows of a heavier signed header, even one whose payload nobody has. The ten-second
  rule frees only a node that has been live. That is promise 3 as written, and the cautious side. [Later finality](attack-review.md#the-header-that-leads-nowhere) ends the wait.
- `--checkpoint` starts a snapshot only on a node with no state. On any other it is one more final block.
