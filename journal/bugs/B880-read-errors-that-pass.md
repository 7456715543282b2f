# B880. Read errors that passed made a node forget sound blocks for good

## How it showed

Found by a tester, on real processes with injected errors: the outside check's `read-outage`.

Reads of `blocks/` failed with `EIO` for 3 s, as when network storage drops out, and no byte changed. An archive without a peer forgot all its 60 blocks. Neither a restart nor `db check --repair` found them again.

## Cause

Both stores took `EIO` for a bad sector, and a bad sector for wrong bytes. Wrong bytes stay wrong, so what had failed once was never read again. The same mistake was in several places:

- A read dropped the record from the index.
- A replay, or the rebuilding of a page, passed over what it could not read, and the index that lacked it was saved.
- Pruning deleted a log without moving out the headers, and the node's slice, that it could not read.
- A file of certificates was deleted.
- A state whose checkpoint could not be read was emptied, and none of its files was kept.

## Fix

There are two rules. [The page on storage](../../docs/storage.md#read-errors) has them for operators.

1. **An outage is not damage.** Both stores read through `internal/util/outage`. It passes on `EIO` only if another read of the directory then succeeds, past the page cache, and the first fails again.
   No single outage of the disk gives that order. Any other failure is an error like a lack of memory. The state's salvage takes every error for a loss, so after an outage the state can change no file's name until the next start.
2. **The block store gives up no record for a read error.** The first rule cannot see an outage that spares some files, or that comes and goes. So an unreadable record stays in the index, a log that was not read in full
   is noted and taken in again at each start, and pruning leaves it alone (`unread.go`). The small files that are written again after `EIO` are made from the logs.

A block that comes back must not have escaped a judgement. So a start with other sequencer keys or another rule stops with 74 if read errors may be hiding one.

A lasting bad sector is reported and repaired from peers as before. What is left is [B882](B882-unreadable-logs-of-the-state.md).

## Tests

- `TestReadErrorsThatBeginAndEndAtAnyReadLoseNoBlock` begins an outage at every read of a start, of reading all blocks and of pruning, for five sets of files.
- `TestReadErrorsThatPassCostNothing` does so for a whole node that has no peer: an archive, a pruned node and one from a checkpoint, stopped or killed. It tries a sample of the reads, and `-outage-density` more.
- `TestARecordThatCannotBeReadIsMissingOnlyUntilItCan` and `TestCertificatesThatCouldNotBeReadAreThereAtTheNextStart`.
- `TestAStartUnderNewTermsDoesNotPassOverABlockThatItCannotRead`.
- `TestALogThatStaysUnreadableIsReplacedFromAPeer` holds what must not change.

The errors in these are injected. That the control read gets past the page cache has not been tried on real network storage, and it is done only on Linux.

## Cost

A read that fails is made twice. A log with a lasting bad sector among its frames or needed records may never be pruned, which costs 64 MiB. If it has been noted, each start scans it and builds its pages again.
Before a change of keys or rule, such a log may have to be moved away.
An outage can stop a node with 74. Blocks that a replay could not read come back at the next start, and not while the node runs.

## Review

A tester who did not write the fix ran real processes on ext4, on a loop device whose sectors were made to fail below the kernel's page cache. There one bad sector could make 64 KiB of a file unreadable.

- **A lasting bad sector, with a peer:** 58 cases, over the files of both stores, of a node that was running, stopped or killed. Each ended live with every block, and stayed so after a restart. Three running nodes stopped first, on a failed write, and came back at the next start. No busy loop was seen.
- **Errors that pass, with no peer:** 86 random trials of outages, flapping, and bad sectors or files. No block was lost, and no answer was wrong or from the past. Three nodes were left refusing, as below. `read-outage` passes.
- **Pruning:** a log with three bad sectors was kept, also over a kill, and was pruned once it could be read. `db check` then found nothing.

**A certificate is still given up for errors that pass.** An archive with 60 blocks, 50 of them final, is killed. During one start `blocks.tail` and the last sector of the newest log cannot be read. At that start and all later ones nothing is final,
though no byte has changed. The node refuses until a new block is final, and moves its head to a heavier rival that forks at 40 (P72). After a clean stop it takes `MANIFEST` too. The log alone does no harm.
`readAgain` builds pages again, and does not take back the progress. If both stamp files and `FORMAT` fail during one start, nothing is lost, but the node refuses in the same way. Both were so before the fix too.

With the fix taken out, four of the tests above fail. `TestReadErrorsThatPassCostNothing` gave no verdict in 200 s, and the one that holds what must not change passes. No existing test was weakened.
Nodes that began from a checkpoint, files of certificates and changes of keys were only read.
