# Restarting a large state on a busy chain

A node must be live 10 s after a kill, and 60 s at 300 GB. This page is about how [the state's store](swept-state.md) gets there. It has that store's method of measuring too.

## The problem

A checkpoint wrote the whole tree twice, so it was due only when the logs had grown by a sixth of the state. A restart replayed all blocks since: up to 340 full ones at 17 GB, and 6,000 at 300 GB, which is minutes.
Checkpoints already cost 2.5 MB a block, and each halving of the replay would have doubled that. Each also held the whole tree while the head copied it, and the sweep's garbage stayed on disk until the next.

## Options

Only the last was built. The others are arithmetic for 300 GB on 16, where the tree is 7.5 GB.

| Option | MB a block | Why not |
|---|---|---|
| More checkpoints | 80 for a replay of 20 s | writing |
| Replay the saved blocks as one window | 2.5 | 24M writes fall in 43M buckets, so it saves few reads |
| A redo log that only speeds up replay, beside the checkpoints | 3.0 | it needs no mirror, but the checkpoints keep all their costs |
| No checkpoint of waiting leaves: a redo log of a whole round of the sweep | 0.9 | a start reads 20 GB in one chain, and one bad record loses all after it |
| Find the changes by comparing trees | 1.35 | the old tree must stay in memory, or every leaf needs a stamp |
| **Each 256th of the tree is a whole copy under a chain of deltas** | 1.35 | chosen |

## The design

- A pass lists what it did: for a write its leaf and its bucket's new hash, 97 bytes, and each page that it rewrote. So applying a delta reads no bucket and no value.
- That list hangs from the version, and points to its parent's. A checkpoint walks back to an ancestor that was saved. Branches, speculation and reorgs therefore need no rule of their own.
- A delta is a record of the page log like any other, so it is mirrored, checksummed from the manifest down, and salvaged by the same code. The manifest's format did not change.
- For two bytes of deltas, one byte of the oldest shards is written whole. So there is no long checkpoint at the tip, and closing is quick too.
- A shard whose chain cannot be read stays a pointer that fails, with its hash. A later read tries again, so an error that passes costs nothing.
- A window that is too large to list, or a branch that has outgrown four checkpoints' worth, breaks the chain. The next checkpoint is then whole, as before.

## What it gained

At 8 GB, with the method of [the store's page](swept-state.md#measurements):

| | Before | After |
|---|---|---|
| Full blocks to replay after a kill | up to about 130, and in proportion to the state | 3 to 6 seen; at most 75 at any size, or 225 on a disk that cannot keep up |
| Opening: s; MB read | 0.3 to 0.7; 160 to 180 | 0.8 to 1.3; 430 to 470 |
| Peak disk over the live extents | 1.49 to 1.51 | 1.40 to 1.45 |
| Pages written, MB a block, by arithmetic | 2.5 | 1.35 |

Opening is dearer, as it reads the deltas too. I expected it to read twice the tree, and it reads 2.0 to 2.8 times. [The cost model](swept-state.md#the-cost-model) has the larger sizes.

## What is missed

- At 300 GB the limit needs a disk that reads about 400 MB/s. At 1 TB a start takes two minutes or more on such a disk. Loading shards only as blocks need them would not help, since one block needs all.
- A kill amid large windows loses up to a sixth of the state in work, as before. So does one just after them, until the first checkpoint at the tip, which is whole.
- A delta that is bad in both copies costs its shard, where a bad page costs a thousand keys.

## Tests

`replay_test.go` cuts the power at every write amid deltas, damages one copy and both, fails a read and lets it pass, commits a branch whose checkpoint has been deleted, and reopens at three budgets without a read of a bucket.
The older seeded tests meet deltas too, some 3,000 times in one run. Taking out the check that a base's files still exist, or that which keeps them, fails a test.
