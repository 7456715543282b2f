# B1354. Two tests of bursts failed now and then under the race detector

## How it showed

Found by a developer (a model) in a run of the whole CI. On that busy machine, `TestAParcelThatIsLostInPartOrWholeIsRepairedWithoutTCP` waited 90 s in vain. Its blocks were confirmed, by TCP.
So did `TestBlocksGoInBurstsDespiteLossesAndByTCPOnceDatagramsAreBlocked`, which probes too; its cause was not measured.

## Cause

Bursts begin only once a probe of a full block has arrived in time, and the test loses half or all of each probe.
With the race detector and one core, five of six groups never had a rate to both standbys in 25 s. To stay on TCP is then right.

## Fix

Both run unchanged, but without the race detector. `TestAParcelIsRepairedWithoutTCPAtAGivenRate` and `TestAtAGivenRateBlocksGoByTCPOnlyWhileDatagramsAreBlocked` make the same demands with and without it, and need no probe.

## Tests

Those four.

## Cost

No test demands that a probe is repaired in time under the race detector.
