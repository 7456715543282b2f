# B1274. Jitter can keep a node from catching up over a link that is wide enough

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

There were two, and each alone held history below the chain's rate.

- The window took any delay above the path's least for a queue of its own. With 40 ms of jitter that was 10 to 20 ms at all times, so it stopped growing at about 400 KB a second.
- A loss counted as an overflow if the delay was over 3 ms. With jitter every chance loss did, and cut the window by 30%.

## Fix

The sender measures by how much the reported delay goes back and forth (`congestion/jitter.go`). Twelve times that, up to 50 ms, is put down to jitter.
The window may grow within that delay. While the flow has under 1.5 times the rate of full blocks, a loss within it counts as chance.

These are the runs of 200 s that failed, simulated:

| Rule | 20 ms | 40 ms | History and Reno on 20 Mbit/s with 10 ms of queue |
|---|---|---|---|
| Before | 6 of 6 | 6 of 6 | fair |
| Only the window's target allows for jitter | 5 of 6 | 6 of 6 | fair |
| Losses too, at any rate | 0 of 6 | 0 of 6 | 15.7 and 2.7 Mbit/s |
| Losses too, above a least jitter of 1.5 ms | 3 of 6 | 0 of 6 | fair |
| **Losses too, only in a slow flow** | 0 of 12 | 0 of 12 | fair |

With 80 ms of jitter the node is live at the end of 12 runs of 12, but in four it was 7 to 19 s behind at some time in the last minute.

## Tests

`steady.TestANodeCatchesUpOverANarrowPathWithJitter` failed, and passes. `simnet.TestHistoryFillsAPathWithJitter` tries the transport alone.

## Cost

On a path with jitter, history may keep a queue of up to 100 ms while the tip is not arriving. No message has changed. The sender's version decides.
