# The block store: a log, not a database

## The problem

Every block's fsync is on the way to its first answer, and catch-up writes 680 GB of blocks beside a state that wants the whole disk.
The store must also survive what the promises list: a power cut anywhere, a full disk, a failed fsync, and flipped bytes, which must be
fetched again and not end in a resync.

## Options

| One machine, busy with other work; three runs each, alternated, at `89c293d` | Our log | Pebble 2.1.7 |
|---|---|---|
| 600 full blocks, one to a commit: bytes written for each byte saved | 1.00 | 3.37 to 3.51 |
| CPU for each MiB, ms | 0.79 to 0.87 | 6.5 to 7.2 |
| commit p50, ms | 1.3 to 1.4 | 2.4 to 2.5 |
| commit p99, ms (noisy) | 6.0, 16.0, 5.4 | 11.3, 12.6, 9.5 |
| 12,000 history blocks, 50 to a commit: bytes written for each byte saved | 1.01 | 3.58 to 3.64 |
| CPU for each MiB, ms | 0.69 to 0.75 | 7.4 to 8.0 |
| commit p99, ms | 7.1, 10.2, 10.0 | 53, 50, 58 |

The Pebble side was a throwaway of a few lines, not a second store: keys by height and hash, a key from hash to height, a 32 MiB memtable, no
compression, and no separation of values, which would narrow the gap. At the tip the two hardly differ. In catch-up they do: 7 ms a MiB is
most of a core at 1 Gbit/s, of the four that there are.

The measurement came after the choice. What decided it was failure. We wanted an index that is only a cache, a write error that is returned
to the caller and not met by a background compaction, and no goroutines, so that a test can cut the power at the n-th write and get the same disk
each time. That also ruled out our first plan, a log with its index in Pebble.

## What was built

- **One log, in arrival order**, of checksummed records for every branch. A reorg writes nothing. A batch is one append and one fsync.
- **An index by height**, in pages of 4,096 heights, written when a 64 MiB segment is sealed. A damaged page is rebuilt from the segments, and so is a lost manifest.
- **No index by hash.** It would cost a random write for each block, and only RPC asks by hash alone. Four bytes of each hash are gathered in memory when such
  a question first reaches a page. That is 36 MB for 9 million blocks, and the first miss reads the whole index.
- **Pruning deletes segments.** Headers and the node's slice of old history are first copied, once, to files that are never pruned.

## What was not obvious

- **A record that can be read is not durable.** After SIGKILL, or a failed fsync, the last batch is in the page cache and perhaps nowhere else. Syncing the
  file again proves nothing after a failure. So a restart copies the last batch to a new segment before it counts.
- **Progress must not outrun its blocks.** A torn batch can keep its end and lose its middle. Its records are true whatever else was lost, so they are kept; its
  finality is kept only if every one of them passes.
- **A transaction can look like a record.** After damage the reader searches for the next frame, through bytes that strangers chose. Frames are therefore
  checksummed with a secret and with their own position. Nothing can be read without the secret, so every segment begins with it.
- **Tip blocks pin history.** A node that is catching up saves each new block among old ones, so "delete a segment when its highest block is pruned" would
  delete nothing until the end. A segment is due when its bulk is, and strays are moved.
- **Sealing takes about seven fsyncs**, once in 64 full blocks, which is enough to set a p99. It runs just after a block, when the next is furthest off, and [now beside commits](the-save.md).

## Limits

- Every node keeps every header from its starting point: 3.3 GB with their index at 9 million blocks.
- Lost and stale files, and the scrub, came later: see [damaged-files.md](damaged-files.md).
- Losing the manifest of an archive means reading the frames of its whole log once.
