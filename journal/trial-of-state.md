# A trial of patches and replacements

A tester (a model) who had written neither tried [patching at the head](patching-at-the-head.md) and [replacing a state](replacing-a-state.md) on real processes. They had four cores, on a machine whose load was 70 to 310.
The rigs were those of `lab/outside`, with other faults. Clients checked every value, proof and scan against its model. No answer was wrong.

## What broke

| | |
|---|---|
| [B3240](bugs/B3240-lost-key-holds-up-all-queries.md) | Callers of one lost key held up all others, for 3 s. Fixed |
| [B3241](bugs/B3241-scans-keep-a-replaced-state.md) | Regular scans kept both states for ever, and one that began amid the swap lost its block. Fixed |
| [B3242](bugs/B3242-replay-refuses-below-the-kept-height.md) | A replay refused at the tip of a shorter branch. Fixed |
| [B3243](bugs/B3243-failed-replay-deletes-an-unread-state.md) | A failed replay deleted a state whose read errors might pass. Fixed |
| [B3244](bugs/B3244-replacement-outgrows-its-room.md) | With too low an estimate of room the node stops, and does not wait. Open |
| [B3245](bugs/B3245-cut-copy-of-the-manifest.md) | A cut into a spare copy of the manifest is not reported. Open, and as in `28fb20fa` |

## What held

| Trial | Result |
|---|---|
| Five storms of three nodes, with reorgs, stalls and `--state-history`. One had a moved chain and no archive | 2,640 bad sectors or bits in states and 252 in replays, 84 provoked replacements, 110 power cuts, 56 kills and 19 turns as `28fb20fa`. 296 patches ended, and 20 gave way to a salvage. 863,611 values were right, and `db check` found nothing after a last `--repair` |
| One sector zeroed in 138 MB of buckets under a devnet's node | Patched in 16 ms, and live throughout |
| Eight swaps under six callers | No refusal once the node was live |
| A medium error under direct reads of a 584 MB state | Patched in 0.39 s |
| Ten peers that forge chunks of unknown blocks, and 400 lost keys | Patched in 2 s with one honest peer. With none, the archive replayed after 10 s |
| Twelve restarts with ten bad sectors, finality three blocks behind | At least five patches were given up, each after 10 s. The node without a checkpoint replayed once, which is [the limit](../docs/limits.md#a-replay-without-a-checkpoint) |
| No history, on a losing branch of 120,000 keys | Three kinds of node replaced the whole state |
| No history and no blocks, finality stalled, a shorter winner, kills, and a patch in the replay | All three went live. The two that replayed kept the old files until finality passed them |
| The wait for room, by freeing disk and by `db reset`, as the manual says | Both reached the tip |
| `28fb20fa` on a manifest with `Copies` | All 20,000 keys were right |
| A signer's take-back, with a power cut at each write | Now `TestASignerTakesBackAStateWhoseReadErrorsHavePassedAtAnyPowerCut` |
| Eleven damage jobs on new seeds | Ten passed, and `state-files` showed B3245 |
| After the fixes: a sixth storm, `storm-stalled` on a new seed, all tests of the stages, and the swarm | All passed |

`28fb20fa` leaves the file `unfit` alone. So a state that it has mended is replayed once more after the next upgrade.
A replay that is killed before its first checkpoint waits for finality again.

Two failures were not the node's. `stale-tail` ran out of time at a load of 300; its replay takes 3.1 to 3.3 s of CPU, and 3.2 with `28fb20fa`.
And `storm-stalled` once ended with a follower 40 blocks behind. The chain had flipped back by 450 blocks, and the follower slept by its own choice for most of the 8 s that it is given.

## The changed tests

Those of recovery are as strict as the contract allows. Each that was inverted now checks that the state is kept, or that the checkpoint which the status names ends the wait.
`TestNoOtherStageEmptiesAState` went with its package, and the stages' interface no longer has the method that it looked for.
`TestARunningNodeWithNoPeerRepairsItsStateFromItsFile` now waits for the lost key itself, and also checks every answer meanwhile.

The ten pages that are marked as limits are those that cannot be removed, and each test that `docs/limits.md` names exists.
