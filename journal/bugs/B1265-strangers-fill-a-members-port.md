# B1265. Silent connections to a member's port keep the other members from calling it

**Open.** Whoever can reach the port can do it, so open it only to members.

## How it showed

It is the first case of `K38` of [the known ways to fail](../fates.md), and was known only by reading. A developer (a model) wrote the test.

A stranger keeps 2,560 connections to one member of a running group of three, on loopback, and sends nothing. Another member's call to it then times out, though it succeeded just before.
By reading, connections that are already open go on working, so the chain would stop only when a member must dial anew, as after a restart. P91 says that with a majority the chain goes on by itself.

## Cause

The listener holds at most 512 connections (`maxInbound`), and gives each 2 s for its handshake. The others wait in the kernel's queue in order of arrival, and a member gives up its dial after 2 s.

## Fix

None has been tried. The listener could accept at once, and make room by closing an unfinished handshake of the address that has most.

## Tests

`group.TestSilentStrangersDoNotKeepMembersFromCallingEachOther` fails. It shows the failed call, and not a stopped chain.
