# Trying to break the swept state

The [new store](swept-state.md), its [repair](one-repair.md), the [migration](state-migration.md) and [moved chains](moving-a-chain.md) came at once.
The outside check's jobs have small states and know nothing of scans, history or state files. This is an independent attempt to break all of it on real processes.

**It found one crash and one stall, both now fixed, and no wrong answer or lost data.** The machine was heavily loaded, so nothing here is a timing.

## What was promised

| [Promise](../lab/outside/PROMISES.md) | How it was judged |
|---|---|
| P21, P22, P34: values and proofs are those of the named block, also after a reorg | each against a Python tree that shares no code with the node |
| P26, and `--state-history`: every kept height is answered | a refusal between two equal statuses, at a height that is owed |
| P8, P36, P40: the head and finality survive a kill or a power cut | each status against the last, until the node's files are spoilt |
| P12, P13, P19: damage gives no wrong answer or verdict, and is repaired | the node must reach the tip after every fault, and end with a whole scan and a clean `db check` |
| P16: a sound disk never looks damaged | its log, and `db check` |
| P11, P48, P50: exit 73 on a full disk, no crash, bounded memory | exit codes, logs and peak resident size |
| P32: `apply` and `undo` events are exact | each against the tree |
| P94 to P96: state files and scans | the built root; a new node from each saved file; every key once; no scan of a final block ends without cause |
| The release's state opens whole, whenever the migration is cut off | all of the above, across the upgrade |

## What was run

[`store_storm.py`](../lab/outside/store_storm.py) signs diffs of busy keys, 64 KiB values, ground keys, 20,000 tiny writes and mass deletes, with reorgs, invalid blocks, abandoned segments and stalls of finality.
It judges each reply as it comes, and keeps only counts and the nodes' logs. A power cut shuts down the node's ext4 image without a flush. Over half of the starts are cut short again, amid recovery, migration or repair.

| Twenty runs of 150 to 330 s, while the store was still changing | |
|---|---|
| Blocks, reorgs, stalls of finality | 41,846; 1,440; 133 |
| Starts, and those cut short | 4,526; 2,443 |
| Upgrades from `d759740e`, spoilt files, full disks | 208; 967; 61 |
| Values, and those with proofs | 3.8M; 1.5M |
| Answers below finality, whole scans, saved snapshots | 14,297; 2,566; 92 |

The last three runs were of "Merge the relay's work with the new state store", after all the fixes below, and had no violation. Later changes to the store have not been through it.

- Eight runs used a build with smaller buckets, files and checkpoints, a sixteenth of `--memory` for the state, poisoned free memory and direct reads. That makes a small state spill, store pages and sweep.
- One had the race detector, and one had 14,000 light blocks and `--state-history 5000`.
- One ran the shipped build under `bench/limited.sh 300`, with 1.4 GB of state files, and read them directly.
- **The judge can fail.** A build that read the past from the head, and synced no logs, gave wrong values, wrong events, false damage and a fallen head within 20 s.

These were run once, by scripts that were not kept:

| | Result |
|---|---|
| [The guide](../docs/moving-a-chain.md), as written; pairs with a BOM, CRLF, a repeated key or a cut line | it works, and each bad line gets an error that names it |
| 19 kinds of `--snapshot`: cut, flipped, swapped amid a download, redirected, without `Range` | a right state, or an error and then a right state from peers |
| Three devnets of `d759740e`, upgraded amid kills and power cuts | no put lost, no rival block |
| The example sequencer's `Dir` from `d759740e`, three times, cut off amid migration and then spoilt | 53 blocks sealed, none invalid, lost or replaced |
| `tessel-lab run --backend local`: full blocks, power cuts, failed fsyncs and full disks | no wrong answer. **The run failed on memory**: two nodes had 429 and 456 MiB resident where the scenario gave 429. That is within P50, since the lab sets a budget of two thirds and there was no cgroup. It was not run again |

## What was found

| | Cause | Now |
|---|---|---|
| **A crash** after migrating a state that had lost an `.undo` file, and a restart | lost history is a zero pointer. Once a later block had made the first history file, that read as an empty record, whose checksum is zero too | it is reported as damage. `losthistory_test.go` |
| **A stall**: a moved chain's archive with a damaged state and no peer waited for ever, and ignored `--snapshot` | its blocks lack the keys that moved | it takes the lost parts from the file. P79 says that mending alone needs block 1 |
| An upgraded devnet kept its sequencer's old state files for ever | `statedb.Reset` knows only the new names | the scratch directory is removed |
| On a moved chain, `db import` into an empty directory advised importing into an empty directory | | it names `--snapshot`, and the guide has the steps |
| A live node that is behind its certificate refused a height within `--state-history` of its `finalized`, once | history is counted from the certificate, so that catching up can use windows | the page says so, and the judge now counts from there |

A state file with a byte added at its end is called "cut short". The advice that follows is right, so that stays.

The crash came only from three faults together. Two more runs that did little but spoil and upgrade, 123 times, found nothing else.

## Wrong guesses

- Early runs reported false damage and a disk that filled by itself. The rig had not synced its own deletions, and a power cut brought the files back.
- It first held a migrated node to history from before the migration, and asked a node of the release for a scan.
- Spoiling a devnet's sequencer tests nothing, since its state is scratch.

## Not tried

- States above a gigabyte, more than six nodes, hostile peers, or a group of signers.
- Read errors on the direct path, other than those of a power cut and of truncated files. Damage to `blocks/`.
- A full disk amid a migration, except by chance. A disk that stays nearly full.
- A scan that pauses for two minutes or lasts a day, and resuming `changes` from one.
- Torn or reordered writes beyond what ext4 and `lab/faultfs` give.
- The shipped memory budget in a real container of about 450 MB, which the failed lab run leaves open.
