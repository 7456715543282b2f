# B1263. The cost of one proof at an early height grew with the whole state

## How it showed

It is the first case of `K33` of [the known ways to fail](../fates.md), and had been seen on small chains ([the figures](../swept-state.md#what-is-missed)). A developer (a model) wrote the test.

A block has 50 keys, and later ones add values of 1 KB. The first proof at that block took 383 reads in a state of 12 MB, 1,199 in 24 MB and 1,996 in 48 MB.
One key is answered however long it takes, so in a large state that passes the RPC's limit of 2 s of work for a request, which P59 promises. The test counts reads, and does not time a call.

## Cause

The store kept no hashes for the former shape of a subtree that has since split. It computed them from all that the subtree held by then, and cached them (`rehashed.go`).

## Fix

When a page splits across a depth at which history has marks, its paths and hashes are logged as a table, and the next block's marks point to that (`splits.go`). A reader takes that table back through the blocks between, and looks up only the values that it returns.
It does so once the subtree has grown to four pages. The marks have numbers that no earlier reader looks for, so the format's version stays.

A reorg leaves the pages split, so it logs the tables of the undone blocks again, as of the fork.

History that `3a3940b7` wrote has no tables, and a restart before the next block loses the newest. Nothing else says which keys are the old ones, so the reader must then go through all that has been added.
It now does that in steps of 256 pages, whose results [the read keeps](B1650-long-reads-undid-each-other.md). The RPC gives way between two steps, stops at a hang-up, and refuses with `-32005` once the request's time is used. The same call then goes on from there.
The store does not call back to give way, since a caller that waited for its turn under the state's lock could hold up all the others.

## Tests

`statedb.TestTheCostOfOneProofDoesNotGrowWithTheWholeState` and `TestTheCostOfOneProofDoesNotGrowWithWhatAReorgHasUndone` each failed without its fix; the second took 1,020 reads. They allow 256, which is one for each level of the deepest tree.
The package's model tests split pages and reorganise all the time, and check every proof and chunk.

`TestALongReadInThePastIsDoneInShortSteps` and `rpc.TestALongReadEndsWithItsCallersBudgetAndTheNextCallGoesOn` failed with the steps, and the budget, taken out.

## Cost

Each key takes 64 more bytes of history, and three more hashes, whenever the state grows 32-fold above finality. A reorg reads the undone history of each subtree that has split once more.
At a height without tables, the first proof or scan may take many calls, where it took one long one.
