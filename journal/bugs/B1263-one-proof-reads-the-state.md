# B1263. The cost of one proof at an early height grew with the whole state

**Partly open.** After a reorg has undone a state's growth, or in history that an earlier version wrote, the cost of a first proof at an early height still grows with the state.

## How it showed

It is the first case of `K33` of [the known ways to fail](../fates.md), and had been seen on small chains ([the figures](../swept-state.md#what-is-missed)). A developer (a model) wrote the test.

A block has 50 keys, and later ones add values of 1 KB. The first proof at that block took 383 reads in a state of 12 MB, 1,199 in 24 MB and 1,996 in 48 MB.
One key is answered however long it takes, so in a large state that passes the RPC's limit of 2 s of work for a request, which P59 promises. The test counts reads, and does not time a call.

## Cause

The store kept no hashes for the former shape of a subtree that has since split. It computed them from all that the subtree held by then, and cached them (`rehashed.go`).

## Fix

When a page splits across a depth at which history has marks, its paths and hashes are logged as a table, and the next block's marks point to that (`splits.go`). A reader takes that table back through the blocks between, and looks up only the values that it returns.
It does so once the subtree has grown to four pages. The marks have numbers that no earlier reader looks for, so the format's version stays.

A table may be missing: in history that an earlier version wrote, if a restart came between the sweep and the next block, or if a reorg undid the block. The reader then goes five levels down, as before.
So after a reorg that undoes a state's growth, a first proof still reads as much as was undone.

## Tests

`statedb.TestTheCostOfOneProofDoesNotGrowWithTheWholeState` failed without the fix. It allows 256 reads, which is one for each level of the deepest tree. In a state of 6 MB the first proof now takes 25.
The package's model tests split pages all the time, and check every proof and chunk.
`TestBugTheCostOfOneProofGrowsWithWhatAReorgHasUndone` shows what is left, and `TestOneProofAfterAReorgTakesAtMost64ReadsForEachMegabyteUndone` bounds it. With 11 and 23 MB undone and applied again, a first proof took 365 and 1,020 reads.

## Cost

Each key takes 64 more bytes of history, and three more hashes, whenever the state grows 32-fold above finality.
