# B882. A fetched state whose logs alone could not be read for a while needs a peer to come back

**Fixed.**

## How it showed

Found by the test of [B880](B880-read-errors-that-pass.md), with injected errors.

Reads of `.tree` or `.undo` files fail for a while, and the checkpoint beside them can be read. A node that began from a `--checkpoint` then refuses queries until a peer supplies a part of the state, also after a restart.
No block is lost, and an archive comes back alone. **The old files are deleted, although they are sound**: at once if nothing in them can be read, and otherwise when what can has been copied.

## Cause

That looks exactly like bad sectors, so the state is set aside and repaired. With a checkpoint, a repair always leaves a part to peers, and nothing asks whether the old files have become whole again.

## Fix

A salvage is now made in memory, and nothing on disk is given up until a peer has supplied the first lost part, or nothing is missing ([one-repair.md](../one-repair.md)). A restart finds the state as it was.
While no peer supplies, a node that met `EIO` reads the state again, as often as it would take to fetch. If a peer does supply first, the parts that could not be read are fetched, as for bad sectors.

The rest of this page is about the earlier store. To take a whole file that fails for an outage would stop, until an operator came, every node with a file that is unreadable for good, so that was left out.

### An attempt that was left out

A state that had met a read error got a mark as it was set aside. Marked files were kept until there was a state again, if the disk had room. A start without a state scrubbed them, and if they were sound put them back as it does a finished `incoming/`.

With injected errors, that passed the test below. It also held for `.tree` and `.undo` files, for a node that was killed or stopped, and at each of 131 cuts of the start that put them back. No wrong answer was seen. But it harms the commoner cases:

- **It throws away a repair that peers have supplied.** A node had fetched half of the state at block 390. A restart replaced that with its old state at block 90, and it was still refusing. Without the change it keeps that half. If peers have pruned the blocks between, it must begin again.
- **A lasting bad sector would hold up every start during a repair**, until the scrub had reached it. By the scrub's own figure of 1.5 ms for 64 KiB a whole pass over 300 GB takes two hours of one core, with no answer to a signal. That is no upper bound, as it leaves out the 40 reads of each step. None of this was measured.

To avoid both, the scrub would have to run beside the repair, and recovery would have to choose between the two states. That is a new path through recovery, for a node that any one honest peer brings back.

## Tests

`TestAFetchedStateWhoseLogsAloneCouldNotBeReadIsUsedAgainWithoutPeers` failed, and passes for the values, the history and all logs together. `TestAStateWhoseLogsCanBeReadAgainIsUsedWithoutPeersOrARestart` holds the second reading.

## Cost

A restart before the first part has come forgets the damage, until a read or the scrub meets it again. The state is then checked once more.

## Review

A tester who did not make the attempt read this page against the code, and ran the marked test, which still fails. After its injected errors `state/` held only the two checkpoints, and there was no `state/damaged/`, so the old files are indeed deleted.
The attempt's code is not in the repository, so its 131 cuts and its case at block 390 could not be repeated. The two hours follow from the figure in `state/scrub.go`. That counts only the processor, and not a step's 40 reads, so a slow disk could take longer. The text above had said "up to two hours", and has been corrected.
