# B164. A slow disk keeps a node on a thin link from catching up in time

**Open.** A node with both a thin link and a slow disk catches up at about two thirds of its link's rate, and refuses queries for that much longer. It is slow, not stuck, and gives no wrong answer.
To avoid it, use a disk whose fsync takes much less than 200 ms, or a wider link.

## How it showed

In `tessel-lab swarm --stream --seed 33000488 --seeds 1`, a newcomer on 1 Mbit/s with an fsync of 200 ms must follow a reorg at block 0, and is not live when the run ends (simulated).

## Cause

As found for [B163](B163-wasted-answers.md): the node must fetch over 15 MB, and its download is paused for two fifths of the time because its commits take over a second.

## Fix

None. The fix of B163 stopped the pauses from wasting answers, which was not enough. Letting a thin link go on fetching during a commit is left to try.

## Tests

`swarm.TestBugASlowDiskKeepsANodeOnAThinLinkFromCatchingUpInTime` runs that seed, and is expected to fail. A change of policy could make one seed pass by luck, so measure the node's rate before calling it cured.

## Cost

None.
