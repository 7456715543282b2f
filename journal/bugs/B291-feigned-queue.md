# B291. Liars that feigned a queue could halt the sequencer's uplink

## How it showed

Found by a reviewer of the fix of B39.

In the attack on [B290](B290-feigned-shared-link.md). With `scenarios/attacks/feigned-queue.yaml --nodes 100`, where 30% of the nodes add a second to the delays that they report, the sequencer took its 1 Gbit/s for 0.2 Mbit/s within 20 s.
No node got another block in the 80 s that were left. It depends on the draw: on 30 nodes, with half or four fifths lying, it happened in two runs of three. The rules at fault are older than B39.

## Cause

Delays that two fifths of the dialled peers report lower the estimate to the rate at which the uplink drains. But that is the node's own pace, so each fall was the evidence for the next, whatever the honest peers saw.

And an estimate of under about 50 KB a second hardly rose again, even without liars. The pause after each chunk was then so long that it passed for the end of a burst, so no round of measurement was ever completed.

## Fix

- An uplink is first in, first out. A run that met no queue, and passed one that was sent earlier, shows that the other's delay was not the uplink's. For 10 s after that, delays do not lower the estimate below twice what the link has carried in a second, and below that, long ones are left out of the measuring (`floor` in `datagram/drained.go`). Any one peer is enough.
- A pause that the uplink's own limit made does not end a round (`longestGap` in `congestion/bottleneck.go`).

Tried, and dropped: a floor without that evidence, which kept a link that had really narrowed from being measured; believing only dialled peers, which left the network halted when those were all liars; and the floor alone, which did in one run of four.

## Tests

`TestLiarsThatFeignAQueueDoNotHaltTheSequencersUplink` in `core` fails on all of its three seeds without the floor. `TestAnEstimateThatHasFallenVeryLowRisesAgain` in `datagram` finds 0.26 Mbit/s of 100 without the second rule.
In the four runs on 30 nodes the worst lag is now 0.6 s, and in three with liars that add only 90 ms, 0.8 s. The first case has 0.5 s, against 0.3 with the same nodes not lying. All of this is simulated.

Not tried: liars that choose their moments, that really hold their reports back, or that claim losses, which [the threat model](../attack-catalogue.md#what-is-not-defended) still lists.

## Cost

One peer that denies a real queue can hold the estimate at up to twice the truth, until the link overflows. With 15 such liars beside `uplinks-40`, the worst lag was 1 s with the floor and without.
If they also withheld, the network fell behind either way, as in [B170](B170-leeches-on-thin-uplinks.md): by 12 and 31 s with the floor, and by 16 and 43 without.
No message or format has changed.

## Review

Someone who did not write the fix tried to break it, with liars that choose their moments. Twelve of 20 dialled peers fetched history between blocks, and feigned a fixed or a growing queue.
Over 120 blocks, 100 Mbit/s ended at 34 to 69, and every tenth block was timed: 0.37 s at worst, against 0.13. So they can lower the estimate, but it does not go on falling.
An uplink that narrowed from 100 to 4 Mbit/s was found within 5 s, although one peer denied the queue. The second rule's test fails without it. The floor's simulated test was not run again.
