# A trial of the state's upkeep beside blocks

The tester was a model that wrote none of [this work](keeping-the-disk-busy.md), and had half an hour. All runs were real, on a machine at a load of about 45.
It looked for a wrong root, value, proof, undo or verdict, for lost work that was durable, for a hang, and for broken bounds on memory and disk. It saw none but the last.

## Found

- [B3740](bugs/B3740-blocks-waited-for-paced-checkpoints.md): on a slow disk, blocks waited for seconds for checkpoints.
- [B3741](bugs/B3741-sweep-lost-with-invalid-blocks.md): invalid streamed blocks wasted the sweep.
- On one core, a long backlog took the tree's heap to 30 MiB of a budget of 24, where `345deb1d` took 22. A run there now waits for the collector: 24 MiB, in the same time. On two cores it was 22 either way. No test holds this.
- In that backlog the files reached 2.5 times the live 130 MB, against 2.1 before. With values of 8 KB it was 2.0 against 1.9. Neither grew over 9,600 blocks or more, so a rest does end. This was left as it is.

## What held

| Tried | Result |
|---|---|
| The package's marked tests; the slow ones also with the race detector | all pass but the open B3245 |
| New: real goroutines for upkeep, a jittery disk, and a failed write or sync, a power cut or `Close` at a random moment, amid runs with a wrong root, reorgs, speculation and windows. One to three workers, the least memory, direct writes | 12 seeds of five lives each, half with the race detector |
| New: a step of the sweep that outlasts zeroed sectors, patches, salvages and unwinding | 260 seeds |
| `store_storm.py`, 150 s, with full disks and rot (seed 37401) | 47 reorgs, 57 starts, 127,000 values, no violation |
| The same for 200 s, built to read and write every state past the page cache (seed 37403) | 81 reorgs, 10 power cuts, 189,000 values, no violation |
| `storm.py --harms 4` (seed 37402) | nothing broken |
| `TestSupersededAttemptsDoNotFillTheDisk`, on two cores shared with other tests | 139 MB at most, of 250 |

Those storms ran before some or all of the fixes. After the last, `store_storm.py` for 110 s (seed 37404) and `storm.py --harms 4` (37405) found nothing either.

## The developer's changes to tests

Those that call `upkeep.sweep` in place of `tidy` run the whole sweep and not one step, and assert the same. Two only pass a new argument.
`TestNoReaderOfAChunkIsKept` became a test of two budgets: it still allows no reader with a small one, and one with a large one, by design. No limit or seed changed.

## Not tried

A large cold state, and so what hurrying a late checkpoint costs a cold block. Runs over ground keys at the real limits, beyond what the storm makes. Mixed versions.
`store_storm.py` still reports a failed save for a node that rightly has no final state yet, so these storms left saves out. The developer's figures were not measured again.
