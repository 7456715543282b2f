# B3120. One bad sector takes a running node off the tip

**Fixed.** For one bad sector in its state, a node refused all queries, hashed the whole state and fell back to its finalized block.

## How it showed

Found by a reviewer of the design (a model), who zeroed a sector under a running node. With 111 MB of state it refused for 4.7 s. The hashing took 4.1 CPU seconds a GB, which would be 21 CPU minutes at 300 GB.

## Cause

There was one repair for all damage, and it began by finding out what was sound. A read that failed did not say where it had been, though the hash of what it lacked was in memory.

## Fix

The read says where, and the node [replaces those keys at its head](../patching-at-the-head.md), from any peer.

## Tests

`core.TestBadSectorsAreReplacedWhileTheNodeStaysLiveAtTheTip` and the others in `bad_sector_test.go` run whole nodes with real stores in the simulator. They fail with `Config.Patches` off.
`statedb.TestWhoeverMeetsLostBucketsOrValuesHasThemReplacedAtTheHead` damages a store again and again amid blocks, reorgs and reads of the past.

## Cost

A node that no peer can help begins its salvage up to 10 s later, and answers for its sound keys meanwhile. The manifest lists each value that has been written again, until the sweep and finality have passed it.
