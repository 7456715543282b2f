# B1800. The test of a connection's cost failed when QUIC repeated its handshake

## How it showed

`p2p.TestAConnectionCostsFewBytes` failed under the race detector in one of four full runs of CI, by a developer (a model). All five of its tries were over the limits of 5,500 and 7,900 bytes. The last cost 8,551 and 7,017.
With four threads on one core, beside four busy loops, it failed in 1 run of 70, with 8,474 and 6,730. The fault is the test's.

## Cause

The dialler acknowledges the listener's first packet before it works out its keys. On loopback that shows a round trip of about 1 ms, so the listener's probe timeout is about 3 ms. If the keys take longer, it sends two probes of 1,200 bytes.

A trace counted those timeouts in the old test's tries, under the race detector:

| | Tries with a timeout | Of those, over the limit | Tries with none | Of those, over the limit |
|---|---|---|---|---|
| Three cores | 18 | 16 | 28 | 0 |
| Starved as above | 59 | 45 | 46 | 0 |

So a third of all tries fail even without load, and five in a row about once in two hundred runs.

## Fix

The test runs on a fake clock, on which work takes no time. Its sockets are still the node's own, on loopback, and the clock never advances past a packet that is under way. Each host has one port and not two.
The limits and the exchanges are the same, and there is one try in place of five.

Not chosen: more tries would only make the failure rarer. With sockets in memory quic-go would not probe the path's MTU, which is what the test guards against.

## Tests

Starved as above, it passed 150 runs with the race detector, in which no probe timeout fired, and 200 without. The listener sent 4,267 to 4,626 bytes, and the dialler 5,223 to 6,871. Tries without a timeout on the real clock took 4,215 to 4,632, and 5,171 to 7,549.
With probes of the MTU switched on it failed 3 runs of 3, with over 10,000 bytes each way.

## Cost

None.
