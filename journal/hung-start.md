# A try at the start that hung

One start after a power cut once [hung for 40 s](trial-of-sending-ahead.md#what-is-left), in about 400, and no log was kept (K17). It had nine descriptors, and so had not yet locked its directory. **It did not repeat.**

## What was run

A model ran the release `695a081f` as a follower with `--history 50`, on an ext4 image, beside a chain of two blocks a second. Up to 0.6 s after each first status the file system was shut down without flushing its journal, and the node was killed and started again.
A start that gave no status in 10 s had its kernel stacks read, and was sent SIGQUIT. It ran at low priority, on three cores that also ran tests, and the host's disk was shared.

| Starts | Median | Over 10 s |
|---|---|---|
| about 1,700 | 0.4 s | 2 |

## The two slow starts

Both came after 1,600 cuts, while test jobs loaded the same cores and disk. Neither was stuck, and neither was the old one: each had its lock, and was reading the first frame of every log, to see that none is misnamed.

There were about 2,900 logs by then. Each crash leaves one or two that are nearly empty, and a log with no payload is never pruned. So a node that crashes over and over starts a little more slowly each time: from 0.15 s to about 0.4 here, and far more on a busy disk with a cold cache.
That was left as it is. Such a log may hold the deletion of a block, which has to outlast that block's own log.

## What is still unknown

Before the lock a start only opens its ports, looks at the directory, and reads a few small files. By reading, nothing there waits but the file system, so the rig's remount or the host's disk remains the likeliest cause.
The original was the node inside a group's member, and this loop ran `tessel node`.
