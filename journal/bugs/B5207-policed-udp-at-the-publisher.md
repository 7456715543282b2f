# B5207. If UDP from the sequencer's node was policed, nobody tried TCP, and every node stopped

**Partly open.** If the sequencer's node may send less UDP than the chain needs, nodes move to TCP but keep falling up to a minute behind. Run it with `--no-udp`.

Kind: behind. Promise: 5: P42.

## How it showed

Report `net/06`, found by a model, as a tester, on real processes. With UDP policed to 3 Mbit/s, for a chain of 4.2, twelve nodes gained 2 or 3 of 55 blocks. No `doctor` named the cause.

## Cause

A node tries TCP only if a third of all its suppliers' samples show loss, and every neighbour that passed on a chunk counted as a clean one. That no block arrived was B5200.

## Fix

Heads advance, since B5200 is fixed. An overloaded publisher's path is judged by itself, and that peer alone is then tried over TCP. In a run with logs, all four nodes that were read had moved within a minute.

## What is left

The publisher has one estimate of its uplink, which the policer sets, and which paces its tunnels too. It also prefers roots on UDP. So each return to dealing ends in another overload.
In three runs of the script the lag went up and down between 2 and 62 s, although all passed it. Left to try: an estimate for each transport.

## Tests

`peerset.TestAnOverloadedPublisherIsTriedOverTCPIfItsPathAloneIsPoliced` was seen to fail without the fix. `datagram.TestALimitOnUDPDoesNotSlowAPeerOnTCP` is expected to fail.

## Cost

A peer that claims an overload, and drops its own datagrams, can have itself tried over TCP. That uses up the node's trial, of which it makes one in two minutes or fewer.
