# B1274. Jitter can keep a node from catching up over a link that is wide enough

**Open.** It takes only plain use, and the node can fall ever further behind.

## How it showed

It is the second case of `K49` of [the known ways to fail](../fates.md), and had been seen in simulation. A developer (a model) wrote the test.

A node returns 40 s behind a chain of full blocks. It has one peer, and a link of 1.67 times the chain's rate. P42 asks for 1.5 times.
This is its worst lag in the last minute of 400 s, on three seeds (simulated):

| Jitter | Lag, s |
|---|---|
| None | 1.4; 1.5; 1.4 |
| 20 ms | 80.5; 4.5; 1.4 |
| 40 ms | 192; 196; 34 |

With 2.4 times the rate it caught up, but 20 ms of jitter made that take 101 to 129 s in place of 35.

## Cause

These runs have not been traced. Earlier trials found that the transport takes jitter for a queue, and history yields to any queue ([the design](../whose-queue.md)).

## Fix

None has been tried.

## Tests

`steady.TestANodeCatchesUpOverANarrowPathWithJitter` fails. `TestANodeCatchesUpOverANarrowPathWithoutJitter` passes.
