# B165. One liar that keeps connecting could hide a thin uplink long after it had stopped

## How it showed

Found by a reviewer of the fix of B175.

In review of [B175](B175-thin-askers.md), whose fix brought it in, in a simulated transport. A node on 1.4 Mbit/s served eight honest peers. A liar asked beside them on twelve connections, each for one round, and reported no queue.
Five minutes after the last, the estimate was still 25 Mbit/s. With two connections, or with that fix turned off, it was right. The effect on whole nodes was not measured.

## Cause

`passing` in `internal/net/datagram/drained.go` gave a vote to each connection, and never forgot one. Only a later connection with the same number modulo 64 replaced it.
Once such votes were half of all, each honest vote renewed their verdict, and `lowerToDrained` never lowered the estimate.

## Fix

A vote lapses after ten seconds. Liars that are half of the connections served within that time can still hide a thin uplink, for as long as they keep it up; see [B175](B175-thin-askers.md#cost).

## Tests

The first case, `datagram.TestALiarThatHasStoppedConnectingSoonCeasesToHideAThinUplink`, failed before and passes. So do the tests of B175, and `lab/steady` ends as it is marked.

## Cost

512 bytes for each node. No format changed. In one simulated run of world 9171, which fails either way (B38), 199 of 267 nodes failed, against 128 to 169 in a few runs before. So it may cost something there.

## Review

Someone who did not write the fix read it, and found no fault; no new test was aimed at it. By reading, honest votes lapse too, so askers that overlap less often than every ten seconds may no longer reach the quorum that undoes a wrongly lowered estimate.
