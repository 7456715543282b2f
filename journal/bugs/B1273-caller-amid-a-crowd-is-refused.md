# B1273. A caller that arrived amid a crowd which never reads was refused

## How it showed

It is the first case of `K40` of [the known ways to fail](../fates.md), and had been seen on real processes. A developer (a model) wrote the test.

120 callers ask for a large answer and never read it. An honest caller then asks for one, and 120 more of the crowd follow. After 4 s the honest one is told that the node is busy.
P84 says that such a crowd only delays the others.

## Cause

A caller that arrives amid the crowd may wait for a whole round of it, and a stalled reader keeps its memory for a second. The round took about 20 s, but a call waited only 4 s for memory.

## Fix

The 4 s count only while the caller's turn comes no nearer: nobody else has had one, or its own address has its share. The rotation already bounds the wait to one round. A longer fixed wait would not do, since a larger crowd would outlast it.

## Tests

`jsonrpc.TestACrowdThatNeverReadsOnlyDelaysOneWhoComesAmidIt`, which failed in three runs of three without the fix.

## Cost

On an overloaded node, a large call waits where it was refused after 4 s. Its caller can still hang up.
A crowd waits too, so one burst delays others for longer. A tester (a model) saw 300 connections from three addresses do so for a minute (`t-first/04`). An address that has stalled therefore gets no more time. A burst from 300 addresses still cut others' calls in that minute from 8,600 to 3,300.
