# Migrating `state/` 6

Release `d759740e` stored its state in a format that [the swept store](swept-state.md) cannot read. What it stored must open whole with no peer, and a pruned node cannot replay.
[The upgrade page](../docs/upgrading.md#migrating-the-state) has what an operator sees and the time taken. Package `internal/storage/migrate` describes the steps.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Reading the old files | Keep the old store, and export from it | 8,800 lines. Opening it writes, and its export of the past took 44 s a GB |
| | **A reader that walks the tree once** | 900 lines. It needs no proofs, so no page's undo records either |
| The blocks above finality | Replay the saved blocks, as first planned | A sequencer's journal lacks the blocks below its saved head, and the head may be on a branch that is not saved |
| | Compare the trees of each two heights | Each page's undo list is walked from the head every time: 160 million reads for the root page alone, with 18,000 blocks |
| | **Walk each bucket's undo list once, and sort the writes by height on disk** | linear, and the same for a node and a sequencer |
| Disk | Delete old files on the way | Buckets lie in the log by age and not by path, so nearly every file is needed until the end |
| | **Both states at once** | The old files stay the truth until one rename |
| A lost undo log | Import the head as if it were final | The node takes the state's oldest height as evidence of finality, so that could end in a wrong answer |
| | Leave every bucket that it touched as a hole | On a busy chain that is all of them |
| | **Import the head, and mark its history as lost** | The node's own repair then waits for that block to become final |

A bucket that has split shares its undo list with its siblings, and the old store read those siblings to put the whole bucket together again. A walk over the whole tree need not: each bucket heeds only its own keys.

## Disk

The check asks for 1.5 times the old live data and 4 times the undo log. For 913 MB and 214 MB that is 2.2 GB, the peak was 1.52, and the new state 1.32 where the old was 1.51.
Blocks of very many tiny writes need more, since a write takes 64 bytes of history. The disk may then fill later, which loses nothing either.

In that run, copying took 15 s, reading the undo log 9, applying its 200 full blocks 8, and reading back 4, for 52 s of CPU. A state that is not in the page cache was not tried, nor one above 1 GB.

## Tests

The release's own store writes the fixtures, with tiny limits: whole states, snapshots, skips, and each stage of a repair. Once, 300 random lives were migrated and read at every height, and 3,000 directories were harmed at random. None failed.
Cutting the power and failing each call found two faults in the last step: a directory that was left behind, and a finished snapshot that was migrated twice.

A real node was also killed, and then stopped, amid the run above. It carried on each time, and `tessel db check` found nothing.

## What the old store's tests found

Those that held a promise which the new store's did not were ported before it was deleted.

| Test | The new store | Fix |
|---|---|---|
| A manifest that fits no file | took an empty or small foreign copy over that of a state with lost files, and then deleted the rest | the copy that keeps more files wins |
| 104,000 tiny writes in one block | held 26 MB on a budget of 16 MiB | such a block is applied in parts |
| Following the tip with 100 MB free | filled the disk before its next checkpoint | a checkpoint is also due at an eighth of the free disk |

## What is missed

A lost bucket becomes a hole at the final block. At first a pruned node then needed a peer, and a `--checkpoint` could not finish a repair from the old remains. [B1177](bugs/B1177-damage-that-costs-sound-state.md) has brought both ways back.
