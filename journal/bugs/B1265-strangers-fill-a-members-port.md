# B1265. Silent connections to a member's port kept the other members from calling it

## How it showed

It is the first case of `K38` of [the known ways to fail](../fates.md), and was known only by reading. A developer (a model) wrote the test.

A stranger kept 2,560 connections to one member of a running group of three, on loopback, and sent nothing. Another member's call to it then timed out (P91).

## Cause

The listener held at most 512 connections, and gave each 2 s for its handshake. The others waited in the kernel's queue in order of arrival, and a member gives up its dial after 2 s.

## Fix

The limit counts only unfinished handshakes. At the limit the listener closes the least promising quarter, from among the older half: first those from where no member has come, then the silent, then those of the address that has most.
Each gets 50 ms at least. Closing one for each new connection was tried first. Ranking them each time was so slow under the race detector that the call failed in one run of three.

## Tests

`TestSilentStrangersDoNotKeepMembersFromCallingEachOther` failed before the fix. `TestAFarMembersHandshakeOutlastsAFloodOfStrangers` holds each part of the order.

## Cost

A flood can make a member accept about 5,000 connections a second. One that overflows the kernel's queue, or the link, still needs a firewall.
