# B4440. Tests that started two devnets in one millisecond failed

**Fixed,** in the tests. Two devnets with one seed whose first blocks have the same date are still one chain, so the second group of signers does not start. Start it again with `--fresh`.

## How it showed

A reader (a model) started three devnets with signers from parallel tests. One ended with `listening for the group's other members: ... address already in use`. CI can start such tests together too.

## Cause

Members' addresses go by the genesis, and only its date tells two devnets apart. [B2000](B2000-ports-picked-and-lost.md) had looked only at the devnet's run of ports.

## Fix

The tests of `e2e` take turns, across processes, until their devnet has written its genesis. Of three devnets started together on two busy cores, two had the same date in 2 rounds of 20, and in none of 20 when they took turns.
