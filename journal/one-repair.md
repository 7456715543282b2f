# One way to repair, and a snapshot that is hashed once

[The swept store](swept-state.md) gave a chance to replace how a damaged state is repaired, and had to make taking a snapshot cheaper. [The manual](../docs/storage.md#a-damaged-state) says what a node now does.

## The problem

The earlier store was repaired in five ways: by copying its files from `damaged/`, by linking them, by borrowing them, by mending buckets from older records, and by refilling from block 0 ([state-salvage.md](state-salvage.md)).
Each had its own rules about room. The first step of all of them gave the old state up, so read errors that passed cost sound files ([B882](bugs/B882-unreadable-logs-of-the-state.md)).

## The design

`Salvage` makes an unfinished import of all that verifies, in place. From there on a repair is a snapshot, with its restarts, its wait for the base's payload, and its last root.

| Question | Answer | Why not otherwise |
|---|---|---|
| At which block | The highest final one on the state's chain | The store's `Oldest` may be below blocks that have since been pruned |
| When the old state is given up | With the first lost part, or at once if none is lost | See B882. The price is that a restart before then forgets the damage |
| A node with all its blocks | `Refill` takes the lost parts as of block 0, and the roll forward skips the writes that no part needs. The parts are in the manifest, so a restart keeps that | Reading the diffs inside `Salvage` needs no mode in the snapshot, but could neither resume nor wait for a block that is damaged too |
| Who vouches for the roots | The block store's `Applied`, which a damaged state raises just as a sound one does at a start | The old code asked the remains at each start, and each way of losing them was a bug (B306, B307) |
| The base | It stays if the repair ends at a block that the node had checked, whether or not it has a checkpoint | It used to move. But a base says only which roots were checked, and a repair with no peer should change nothing |
| A node that has also been away too long | It finishes at its old block, and then skips as any node does | One 65,536th was left to peers for this, which is what made B882 need a peer |
| A snapshot that a node without a checkpoint cannot finish | It moves to `incoming/`, where a skip's snapshot waits too | A directory of its own needed its own rules for room and deletion |
| The tools | `db check` reads through an overlay, and writes nothing. `--repair` salvages and commits. The other tools refuse a damaged state | |

Menders, grafts, borrowing and `damaged/` are gone. In the stages, 750 lines about remains became 290.

With a real node on 0.69 GB, 40 bits were flipped and a file of 8.4 MB was deleted. It fetched 8.4 MB in 42 parts, and had its state 3.9 s after its start (one run, three cores of a busy machine).

## What is missed

- **A lost bucket is not mended from the saved diffs**, except by a node that has them all. The old store could do that for a lost file of recent patches; recent writes are now values, which are found again by their hashes.
- A pruned node without a checkpoint still replays if a lost value is overwritten before peers supply it ([B1127](bugs/B1127-pruned-node-replays-for-one-bucket.md)).
- A running node reads only one copy of the pages. `db check` compares the two.
- Values that wait for the sweep are scattered over the whole state. If a file of them is lost and `--history` no longer has their blocks, each bucket of them is a request: by arithmetic up to a million at 300 GB. The list of parts is then copied for each, and saved with each checkpoint.
- The old code had a model of scattered losses in 256 GiB. This has been run beyond its bound of 65,536 parts only by lowering that.

## Taking a snapshot

A chunk was hashed by `Chunk.Verify`, and again by the store, under its lock and on one core. `statedb.Verify` now lays the chunk out in groups, buckets and pages, and takes the root from those hashes. The import only appends the extents and hangs the pages in the tree.
A small chunk, or one whose place is not empty, goes the old way.

The figures are CPU seconds for a GB of chunks, on three cores of a machine at a load of 55 to 130, with runs alternating. The store alone is `statebench import` of 0.89 GB. The node is `tessel node` with one peer on loopback, from its start until it had 0.69 GB.

| | The store alone | The node |
|---|---|---|
| The earlier store | | 20 to 28 |
| The swept store | 7.8 to 8.6 | 13 to 15 |
| Hashing once | 4.9 to 5.4 | 16 to 19 |
| And 64 MiB of room for garbage while the node is not live, and reused extents | | 10.4 to 11.5 |
| And laying out a page at a time | | 7.9 to 10.7 |

Hashing once made the node slower at first, which the store's benchmark could not show. A node that takes a snapshot has a heap of some 20 MB, so at `GOGC=50` it collected after every other chunk.
That emptied the pool of scratch memory, 5 MB for each goroutine, which then made more garbage. The collector was over half of the CPU. With room it ran 123 times, and 76 once the scratch was that of one page.

Of what is left, proving is about three tenths, writing under a tenth, and the network most of the rest. So the limit of 8 is missed in four runs of five. The serving node took 5.8 to 8.9.

A checkpoint used to take up to eight syncs in a row. All but the last now overlap ([B61](bugs/B61-unsaved-chunks.md)).

## What the switch found

- Exporting or proving a past block of a sound state gave `ErrCorrupt`, if a page's extent was at address 0 and the page was reached before the scan began. A want of no bytes got an empty slice, which was taken for an empty bucket.
- On 300 fresh seeds of `TestHarmedFilesNeverGiveAWrongAnswerAndAreRepaired` (from 5,100,001), two repairs were too slow, since each lost value was a request of its own. Those of a bucket are now asked for together.
  In seed 5100297, and later in 5100529, a snapshot waited for ever, for old headers that only the comparison of a kept certificate had missed. That loss is now reported once there is a state.
- The manifest's copy in the page log was never synced, so a power cut after a clean stop left an older one there.
