# Bringing an existing chain, and moving states in and out

A team that retires a gateway has a chain already. At `d759740e` a chain began empty at height 0. Padding it to 9,000,000 would have taken 9 hours through `Sequencer.Extend`,
or 16 minutes and 5 GB through a hand-made export (both extrapolated). A running node could not be backed up, and an indexer could start only from an archive's block 0.
[The guide](../docs/moving-a-chain.md) has the result, and [the results](../results/moving.md) its figures.

## A first block at any height

| Option | |
|---|---|
| Give the stages a root at height N that has no state yet | Some 60 tests of `Height > 0` mean "has a state" or "is not the genesis". Each would need judging, in the code that handles damage |
| **Inside a node, the first block is a checkpoint above an empty placeholder at height 0** | Chosen. Fetching, resuming, repairing and skipping ahead are those of any checkpoint. The node offers itself that block's header and payload |

Neither was measured; only the second was built. It has two costs. A state at height 0 is refused, so a new chain with an allocation begins at 1. And a node reports the placeholder as its head until it has a state.
The first block weighs as much as it is high, so that "each block adds at least 1" still holds from 0. At height 0 its hash is what it was.

## The file

It is the chunks of snapshot sync in path order, with an index at the end. A copy of `state/` would load faster, but would have to be trusted or hashed anyway, and would tie the file to the store's format.

The node feeds those chunks to the same stage as a peer's. Importing before the stages start would have needed no change to them, but could take only a file at the checkpoint itself, and the node could say nothing of its progress.
The stage knows what is missing, so resuming needs no record of its own. A file's chunks differ in two ways: they may be far below the certificate, and no peer is asked meanwhile. Without the second, an archive could not begin at the first block.

## Building

The store can take pairs in any order as final diffs. But it takes a repeated key for an overwrite, knows no line numbers, and would need a second copy on disk to export from.
So the builder deals pairs onto 1,024 piles by path, and sorts and hashes each in memory. A chunk's siblings are known only at the end, and are then written into the room that was left for them.

## Scans

An open view doubles the tree's memory as pages change, so a scan holds only history (`Store.Hold`), and opens a view for each step. The cursor is a block and a path, so the node keeps one entry for each held block, however many callers there are.
A hold costs about 1.75 MB for each full block that passes, and any caller can keep one. So it ends after a day, which is 75 GB at the worst. It also ends once less than 1 GiB is free.

## Tried and dropped

The sequencer read one chunk ahead while it imported another. That asks again for a chunk after an interruption, and needs a node to keep twice as many blocks, so two tests of the fetch failed and it was taken out unmeasured.
What stayed is saving once a second in place of after every chunk, and hashing each chunk once.
Together they took it from 41 s a GB to 29, in runs of 0.7 and 6.5 GB on a busy machine; they were not measured apart.

## Copying a node's state

A save and a sequencer's first copy took 25 to 30 s a GB. In a profile of the sequencer, about half went to the call that reads hex in JSON. With `POST /chunk`, which answers in plain bytes, both take about 10. Chunks still go one at a time.

A save adds about 5 ms to the median lag on four shared cores. Saving to a disk in memory did not help (17 ms against 10 alone), so it is not the syncs. Neither did `nice` (17 against 12).
Under `chrt --idle` it added 0 and 1 ms, but one plain save also added only 1, and each is about 25 blocks. That was not built in, since on a busy machine such a save could starve until the node lets its state go.
