# A trial of recovery

A tester (a model) who wrote none of [the new recovery](paths-of-recovery.md) tried it for a quarter of an hour, on three cores of a very busy machine.

## Faults amid repairs

Four runs of `lab/outside/store_storm.py` took about four minutes each, two of them with the race detector. Its faults were replaced for the purpose, by a script that is not kept.
Two or three real nodes, pruned or archives, followed a chain with reorgs and a state of about 5 MB. Two runs had a moved genesis, which is a checkpoint, and one of those had no archive.

They had a page, values, buckets, history or manifests damaged 125 times, running or stopped. The next 248 starts met a kill, a power cut, read errors, a full disk or syncs of 0.7 s, within 6 s. Not all of those fell within a repair.
All 20,721 answers were right, every node reached the tip, and no race was reported.

After each such start the size of the state's files stood in for "no state is deleted". That was a poor judge, and raised 16 alarms:

- Ten, in one of the first two runs, compared with the files' size before the damage, which includes garbage. At least 6.5 MB was left each time.
- The last two runs compared with the keys at the tip. Six alarms were of one node whose last checkpoint was at block 17, where finality had stalled. Its log shows a salvage there that lost nothing.

One archive had 360 MB of those files at one moment, and 25 MB half a minute later. A scan may have held them; that was not looked into.

## The matrix

Its damage to "a page in both copies" hit bytes that were no longer in use, so 108 of its 756 cases tested nothing. They stay as "old page", and 108 more damage a page that is in use.
A stopped node's damage must now be found. Patches had a bound each but none in all; now they have, and count towards the quarter of the state.

All new cases reach the tip with every key right. But 29 exceeded the bounds on work, as [the manual allows](../docs/limits.md#twin-faults-and-a-wrong-checkpoint): a pruned node fetches the page's keys, which are half of so small a state.
One that is behind and has no checkpoint then replays. The new cases allow for both. One that is past its peer's history fetches that half, and then the whole state.

The watch on deletions sees only files that are removed, and none that is cut short or overwritten.

## Three rules that had no test

Each of these fails with its rule switched off.

| Rule | Without it | Test |
|---|---|---|
| Reading again after read errors | The node waits for a peer for ever | `TestAStateIsReadAgainAfterReadErrorsWhileNoPeerSuppliesWhatTheyHid` |
| Going back once finality overtakes the download | The kept state stays on its losing branch | `TestANodeWithoutACheckpointGoesBackToItsKeptStateOnceFinalityOvertakesTheDownload` |
| Keeping a salvage that was taken back | The node stays at "rolling the fetched state forward" | The same |

## Other changes

Beginning a download again from a pipe was [B4180](bugs/B4180-pipe-called-damaged.md). Reading the fixes of B4091 and B4092 found nothing.

The split of `finality.Tracker` and the merging of the stages' packages only move and rename. `machine.Timers` differs from the `db` tools' old queue only in that a negative delay cannot set the clock back.
The loop that it removed from `own_delay_test.go` did nothing, as overdue timers ran at the present time anyway.

## An early download on a slow disk

Three real nodes with the race detector and a state of 30 MB came back to a peer that lacked their next block. Each was run once, and then had every key right.

| Its disk | At the tip after |
|---|---|
| Syncs of 0.5 s | 40 s, with 31 MB received |
| Frozen for 25 s as the download began | 37 s, with 32 MB |
| The same, and then a power cut | 68 s, with 18 MB after the cut |

By the code, a save holds the lock that the next chunk needs, and that chunk holds the queue that applies blocks. So a block that comes after all can wait for one save.

## Not tried

That wait, large states, and older releases.
