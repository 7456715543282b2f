# B164. A slow disk kept a node on a thin link from catching up in time

## How it showed

Found by the swarm.

In `tessel-lab swarm --stream --seed 33000488 --seeds 1`, a newcomer on 1 Mbit/s with an fsync of 200 ms must fetch 18 MB after a reorg at block 0. It kept 80 KB/s, was paused for two fifths of the time, and was not live when the run ended (simulated).

## Cause

The pauses were put down to commits of over a second, but most were for memory. Half of the swarm's seeds leave 64 KiB for unsaved blocks, which is less than one block of this chain.
Each block then paused the download for its whole commit, and nothing more was asked of a peer until it had answered. So the link, the round trip and the disk took turns.

With the usual memory, such a node already used 0.95 of its link in a direct test. `tessel node` leaves at least 4 MiB, so only a program that embeds a node with a tiny budget could have met this.

## Fix

However little memory there is, work may wait at a peer that is sending, up to the size of one answer (`affords`). And up to one block's worth of the commit under way does not count against the memory (`Saver.Busy`).

Raising the fetcher's least budget for all peers was tried. More peers then shared the link, second copies wasted a fifth of it, and 4 of 9 runs still failed.

## Tests

`swarm.TestANodeWithASlowDiskAndAThinLinkCatchesUpInTime` runs that seed, and passes. It is marked long. With the chances drawn anew (`Take`), the node had been live in none of 6 runs, and now is in 8 of 8. It keeps 99 to 111 KB/s of the link's 125.
`TestCommitsOf400MsCostAThinLinkLittleEvenWithMemoryForLessThanABlock` measures the rate directly, on four seeds: 0.91 to 0.92 of the link, where it was 0.65. `TestOneBlockInACommitDoesNotPauseDownloadsHoweverLittleTheMemory`.

## Cost

Up to 2 MiB more may be in memory than the budget says. A much slower disk still costs rate, since only so much may be unsaved ([B61](B61-unsaved-chunks.md)): with fsyncs of 700 ms such a node uses 0.6 of its link.

## Review

Someone who did not write the fix read it, and ran the first case again. That test has its seed and limit as before, and CI runs it. See [B61](B61-unsaved-chunks.md) for what was tried on the rule that came with it.

The figures on this page are for two fsyncs in a commit. With the three that it has, see [B1325](B1325-real-costs.md).
