# B1263. The cost of one proof at an early height grows with the whole state

**Open.** On a young chain, one call for one key can hold a worker for as long as it takes to read a large part of the state.

## How it showed

It is the first case of `K33` of [the known ways to fail](../fates.md), and had been seen on small chains ([the figures](../swept-state.md#what-is-missed)). A developer (a model) wrote the test.

A block has 50 keys, and later ones add values of 1 KB. The first proof at that block took 383 reads in a state of 12 MB, 1,199 in 24 MB and 1,996 in 48 MB.
One key is answered however long it takes, so in a large state that passes the RPC's limit of 2 s of work for a request, which P59 promises. The test counts reads, and does not time a call.

## Cause

The store keeps no hashes for the former shape of a subtree that has since split. It computes them from all that the subtree now holds, and then caches them (`rehashed.go`).

## Fix

None has been tried. Logging a page's leaves when it splits would end the cause, and would change the format of the state's history.

## Tests

`statedb.TestTheCostOfOneProofDoesNotGrowWithTheWholeState` fails. It allows 256 reads, which is one for each level of the deepest tree.
