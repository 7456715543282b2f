# B403. A node with a checkpoint never got the state if its commits were slow

## How it showed

Found by a tester of the core, on real processes.

Every block was certified, and each fsync was delayed so that a commit took about a block's time. The node stayed at `snapshot=0.0%` for as long as it was watched, 240 s, for a state of 200 kB, and blamed its peer.

## Cause

A peer cuts a chunk at its latest final block. The node took it only if the finality of that block was already on its own disk, which it never yet was.

With fsyncs of 500 ms a second cause showed behind the first. Downloads pause while a commit has been awaited for a second, and that counted the wait for the commit before.
The tip's headers and certificates alone kept one commit waiting behind another, so the pause never ended.

## Fix

A chunk whose block is known to be final waits for the commit that saves that (`Offer` in `stages/snapshot`). It waits for two commits at most, and a peer cannot make it wait by naming a block that is not final.
It counts among the unsaved bytes that pause downloads, and its request stays open.

A commit of at most 128 headers and no payload is timed from its own start (`trickle` in `stages/stage`).

A commit that takes as long as 32 to 64 blocks can still keep the first chunk from being asked for or taken, as that must be within 64 blocks of finality. That is over a minute with blocks of 2 s. It was not run.

## Tests

`stages.TestAChunkWaitsForTheCommitThatSavesItsBlocksFinality` and `saver.TestHeadersThatKeepASlowDiskAtWorkDoNotPauseDownloadsForGood` each fail without their part of the fix.
The first case was run again, once for each row, with a certificate for every block:

| Block | Each fsync | Live after, before | With the fix |
|---|---|---|---|
| 0.1 s | 100 ms | not in 240 s | 6.8 s |
| 2 s | 1 s | not in 240 s | 63 s |
| 0.05 s | 20 ms | 46 s | 2.9 s |
| 0.1 s | 500 ms | not in 100 s, with the first part alone | 32 s |

The first three rows were run with the first part alone. With a certificate for every 100 blocks, the last takes 28 s.

## Cost

Up to 128 headers may be unsaved for one commit longer before downloads pause. No format or protocol has changed.

## Review

A tester who did not write the fix ran three more cases on real processes, once each, with a certificate for every block. With blocks of 0.1 s and fsyncs of 1 s the node was live after 63 s.
With a state of 45 MB, `--memory 64MiB`, relayed blocks of 2 s and fsyncs of 700 ms it took 95 s. With blocks of 2 s and fsyncs of 2 s it got the state,
but was still `syncing` after 300 s, five blocks behind the tip. Whether so slow a disk could ever be live was not looked into.
