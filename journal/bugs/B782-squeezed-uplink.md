# B782. A node falls behind while other traffic takes nearly all of a thin uplink

**Open.** While other traffic leaves a node only about 60 kbit/s of its uplink, it can fall 6 to 23 s behind. Keep 0.5 Mbit/s free for it.

Kind: behind. Promise: 5: P42.

While only 50 to 65 kbit/s are left of its uplink, a node can fall 6 to 23 s behind. It is back within seconds of the uplink's return.
Keep other traffic from taking the last 0.5 Mbit/s, and allow UDP.

## How it showed

Found by the author of the fix of B780, in tracing the random worlds (`d759740e:results/worlds.md`) in which a few nodes fail.

In worlds 770033, 770064, 770079 and 770087 every failing node had an uplink that stepped down to about 1 Mbit/s, under cross traffic that was drawn for its former rate. That leaves a twentieth of it, for 3 to 14 s at a time.
In 770026 it left a node without UDP 0.43 Mbit/s, for a chain of 12. All figures here are simulated.

## Cause

The queue of 16 packets then holds 3 to 4 s, and is full within two. A traced node offered 500 to 800 kbit/s to a link of 66: handshakes, statuses, pulls, offers, pings, and reports in reply to polls.
Nearly all of that grows with lateness, so the queue never drains. Its requests were dropped or came 3 s late, it blamed its parents, and peers dropped it as silent.
The transport finds the jam after 2 to 5 s, and only slows its own reports and polls. Without UDP it never finds it.

The links do not rule out keeping up. With UDP the chain's reports take about 15 kbit/s. Over TCP acknowledgements take 2.2% of what arrives:
6 of 50 kbit/s in 770087, 35 of 65 in 770079, 43 of 50 in 770064, and 260 of 430 in 770026.

## Fix

None. Two were tried, in single runs of the worlds:

- For 6 s after a jam, the node sent no chunks, answers, offers, statuses or dials, blamed no parent, and waited longer. Peers took its reports for signs of life.
  That cured 770033, and the node with UDP in 770087. In 770079 four nodes failed in place of two, and in four draws of a small scenario eight in place of four.
  The queue still never drained, since handshakes that others begin fill it. It did nothing for nodes without UDP, and would have let liars that surround a node stop its dials.
- Peers polled less when the node's datagrams came late. That gained nothing clear, alone or with the first.

A cure would have to turn away handshakes and shed most peers within a second or two, on evidence that a node without UDP does not have.

A later trace, with one relay, showed the same: a node without UDP lost 37 of its 39 peers within eight seconds, and with them every stripe. In another, one kept 7 of 45 peers, and none of its 16 requests brought a byte in 10 s. Nothing more was tried.

## Attempts at `96fdad9a`

On seeds 1 to 4 of `squeezed`, simulated, two of the eight squeezed nodes fail. On the traced seed they were the two without UDP, and the other six stayed within about 4 s.
The two got no block from the start of the squeeze, before they had lost most of their peers. So keeping the peers is no cure, as these three rules showed. With each, two nodes still failed, and all were dropped.

| | Worst lag, s |
|---|---|
| As it is | 15.7, 16.6, 16.5, 16.7 |
| A node whose uplink queues for over 0.5 s drops no peer as silent | 15.0, 16.3, 15.1, 17.0 |
| All nodes wait 20 s for a pong | 14.5, 14.9, 15.6, 15.8 |
| The same, and a node with such a queue sends no pulls | 14.6, 14.6, 15.8, 15.6 |

## Tests

`TestNodesStayAtTheTipWhileTheirUplinksAreSqueezed` in `lab/steady` is expected to fail.

## Cost

None.
