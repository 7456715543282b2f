# Recovery as five paths and one search

## The problem

One type, `Recovery`, had the methods and the state of every way to get a state back. A job was told what to do by one of five verdicts and four more flags.
It answered with a record of 17 fields, of which some meant something only beside others. A reader could not tell which combinations occur.

## The matrix

`TestANodeRecoversFromEveryDamageAtEveryAgeOnEveryBranch` came first, and ran on the old code. It has 756 cases, on the real stores and a fake clock, and takes about 27 CPU seconds. [Its trial](trial-of-recovery.md) added 108.

| | |
|---|---|
| Damage | none, a bucket, a waiting value, a page in both copies, the history, both manifests, the whole state |
| Age | at the tip, behind, past its peer's history |
| The node's head | final, winning, losing |
| Checkpoint | none, below, above |
| The node | pruned or an archive; running or stopped |

Each case must reach the tip, have every key right, and do so again after a restart. One with no checkpoint and no next block must wait, and then finish with a checkpoint. After each deletion of a state's files the disk must hold a state.
A saved block is never asked for again. Where the manual allows no loss, at most a quarter of the state is fetched and the chain is not replayed.

It found [B3990](bugs/B3990-repair-waits-without-advice.md). Ten more runs had other chains, and added power cuts, lost blocks, `db check --repair`, or peers that say what they have pruned. Those are not in CI, and found [B3991](bugs/B3991-early-download-saved-by-count.md).
None gave a wrong answer or left no state. They exceeded the matrix's bounds on work in three ways, which the manual allows:

- A pruned node with no checkpoint, no history and a losing head replays on some chains, as [B1127](bugs/B1127-pruned-node-replays-for-one-bucket.md) says. The matrix's own chain does not show that.
- So does any node that has also lost the losing blocks.
- A state of 230 kB that is said to be large comes twice. That fits the sample of 3 MiB before a skip, which is not kept.

## The design

The [package's comment](../internal/stages/recovery/recovery.go) lists the paths. Each has a type, which holds its own timers and flags. A path that gives up the state leaves *orders*, and one search carries them out.

| | Before | Now |
|---|---|---|
| What a search does first | five verdicts, with five fields that only one case used | a function, in the file of its path |
| Fields of `search` | 24 | 12, and 6 in `disk`, which only reads and which the offline tool uses too |
| What it finds | one record of 17 fields | a replay, a download, or one of two waits |
| Fields of `Recovery` | 34 | 7. The paths still share one `node`, with the stages' common parts and six stages |
| Saving what a damaged state has checked | written twice | `checkedRoots` |
| Lines, without tests | 2,388 | 2,471 |

To show that nothing else changed, 237 tests ran on both versions. Each node that logged anything printed a hash of its log, its counters, its clock and its next random number.
All 1,359 were equal, outside 15 tests of power cuts. Those draw their cuts anew, and 14 of them also differed between two runs of the old code.

## Why it did not shrink

The aim was a smaller package, and it was missed. Its size is in special cases. Fifteen were switched off in turn, and none was removed.

| Switched off | What then fails a test |
|---|---|
| A tiny archive replays at once | Four tests, which meet a wait of 30 s |
| A failed salvage is planned again | New damage during a salvage |
| Going back to the fork with the losing diffs; deleting those blocks after a restart | A state without history on a losing branch |
| Reading the blocks above a download, or all of an archive's, before the old state is given up | One bad block among them |
| Looking at a kept state again when its headers return; naming the certificate that it waits for | A node that has lost its blocks too |
| Turning from the node's own blocks to peers' chunks | An archive with a bad block |
| Taking later chunks back; keeping them beside a replay | A pruned node without a checkpoint |
| Peers' word that a block is pruned | A snapshot that should begin again soon |

Three failed nothing in a run of the repair tests, which left out the long ones, those of power cuts and those of read errors. They stay, since passing tests do not show a rule about data to be idle:
reading the state again after read errors, which the manual promises; going back to a kept state once finality has overtaken its download; and keeping a salvaged state that has just been taken back. Each [has a test now](trial-of-recovery.md).

[Reconciling with a peer by hashes](replacing-a-state.md#the-options) would replace several at once. It needs a new message and a new format, and cannot spare the replay of a node that has no checkpoint.

## The signer

It was to use the node's `storage.OnDisk`, and does not. They share the salvage, the import, and the steps that rename and delete a directory. Three things stand in the way of the rest:

- A node's swap deletes every file beside the state. A signer's `Dir` also has its lock, and may have its journal.
- A node tries the old state first at every start. A signer forgets its journal up to the state in use, and passes each block that it replays to the embedder, so it must carry on with the new one.
- The swap closes the store, which a member saves in the background.

Each can be solved, but a mistake would cost a signer's only state, and the gain is under 100 lines.

## What served older programs

`Watch` and `Have` are gone, since only `d759740e` sent the first. All else of that kind in the stages and the stores reads what a release has *stored*, and stays.
Only two of those cases have a version on disk, so no table can dispatch them. [One comment](../internal/storage/open.go) lists them all.
