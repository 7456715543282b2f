# B165. One liar that keeps connecting can hide a thin uplink long after it has stopped

**Open.** A node on a thin uplink that sends only history can be made to take it for 25 Mbit/s, the first guess. That is the wrong estimate behind [B38](B38-thin-uplinks.md), where such a node takes on more than it can send.
It takes a liar that is served on about as many connections as there are honest askers, one after another. A restart clears it. No fix has been tried.

## How it showed

In review of [B175](B175-thin-askers.md), whose fix brought it in, in a simulated transport. A node on 1.4 Mbit/s served eight honest peers. A liar asked beside them on twelve connections, each for one round, and reported no queue.
Five minutes after the last, the estimate was still 25 Mbit/s. With two connections, or with that fix turned off, it was right. The effect on whole nodes was not measured.

## Cause

`passing` in `internal/net/datagram/drained.go` gives a vote to each connection, and never forgets one. Only a later connection with the same number modulo 64 replaces it.
Once such votes are half of all, each honest vote renews their verdict, and `lowerToDrained` never lowers the estimate.

## Fix

None. Votes should lapse after `drainedPeriod`, and those of peers that dialled the node should need the trust that witnesses need.

## Tests

`datagram.TestBugALiarThatKeepsConnectingHidesAThinUplinkLongAfterItHasStopped` is expected to fail. `TestALiarOnTwoConnectionsDoesNotHideAThinUplink` is the same with too few votes.

## Cost

None.
