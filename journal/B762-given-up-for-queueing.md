# B762. The whole network gave up blocks that were only queued at the publisher

## How it showed

Found by a trace of [random world](../results/worlds.md) 770053, in simulation.

The publisher has 4.6 Mbit/s, four times the chain's mean rate, and had sent every block of a run within 3.8 s. Yet all nodes were up to 9.5 s behind, and many left the relay.

## Cause

- A block is left to be fetched after 2 s without progress, unless an older one is making some. The progress of an older one was forgotten the moment that it was complete, so all that had queued behind it were given up at once.
- Giving up withdrew the pulls with `Done`, which also stopped the parents' pushes. A block that became whole all the same was not assembled.
- Every node did that at the same moment, so only the publisher had those blocks, and each had to be fetched through its full uplink.
- A root that moved a stripe to another parent, or gave up, made the publisher drop the only copy of its queued chunks.

## Fix

A complete segment counts as progress for those behind it. A block that is given up is fetched, but its pulls are left to lapse, and it is assembled if its chunks come first. The publisher recalls nothing that it has dealt to a root.

## Tests

`backlog_test.go` in `relay` has a test for each. Two defences against drippers, whose old tests the 4 s deadline alone had come to pass, now name tests there; the old ones are kept. `thin-publisher-runs` in `lab/steady` is the world in small. Its worst lag is 3.0 to 3.5 s in three takes, and was 5.0 and 7.1 in two (simulated).

## Cost

A block that is given up may come twice. A parent that drips can have a later block waited for 2 s longer by completing an older one, but on a link with room no more than 4 s from its header, as before.
A root can no longer save its downlink the queued chunks of a block that the sequencer has abandoned.
