# B5401. A start never ended while certificates came as fast as commits

**Fixed.** A start waits only for the finality that was on disk, and the scrub waits for a quiet moment for at most 4 s.

## How it showed

A model, as a tester, found it on real processes (`store/01`). With a certificate every 100 ms and fsyncs of 100 ms, a restarted node refused every call, even its status, until the certificates were stopped.
The same tester predicted from the code that such a node never scrubs its blocks.

## Cause

Both waited for a moment that a busy node never has. Until its head was recovered, the node waited for a commit whenever finality in memory was above the saved one, and a newer certificate had come by the end of each.
The scrub took a step only while no commit was due or under way.

## Fix

The start's mark is fixed when the stages are made: the highest block that the disk names as final. Finality that has come since cannot hold the former head. The same goes for stages that are made again for a rules record.
A step of the scrub that has waited 4 s goes ahead, unless the node is catching up.
That exception was missing at first, and a simulated newcomer with a slow disk was then late (`swarm.TestANodeWithASlowDiskAndAThinLinkCatchesUpWithinAMinuteMore`).

## Tests

`stages.TestAStartEndsThoughACertificateComesDuringEveryCommit` and `history.TestTheScrubGoesOnInANodeThatIsAlwaysSaving` both failed without it.

## Cost

A node that is always busy reads about 1 MB every 5 s for the scrub.

## What is left

One more wait of this kind was found by reading, and costs only time. An archive that replays beside a damaged state looks at that state only between two jobs, and the applier starts its next job first (`watchKept`). So it may finish the replay where it could have gone back.
