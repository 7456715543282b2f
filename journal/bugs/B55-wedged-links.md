# B55. Links wedged

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

- If only the way back lost datagrams, history stopped for good on a connection that stayed open.
- After a spell of loss and a pause of the receiver, it froze for minutes.
- Found by reading: behind a firewall that drops a QUIC flow after its handshake, TCP was never tried.

## Cause

- The sender polls the tunnel once in a silence. The report went the way of whatever had come last, so a datagram that crossed it sent it into the dead path.
- The pace is the window over the round trip and the last reported delay. Only more history brings a newer delay, and at a few bytes a second none left.
- Only a failed handshake led to TCP.

## Fix

- The report that answers a poll in the tunnel takes the tunnel.
- History is paced at a packet a second or more. The window still bounds what is under way.
- A dialled QUIC connection that ends within two minutes, owing an acknowledgement for 2 s, is a dead flow. After two in a row to one address, that is tried over TCP first for ten minutes.
  After four to any, while no QUIC connection has lasted, half of all dials try TCP first.

## Tests

The first cases now pass: `datagram.TestALinkFallsBackWhenOnlyTheWayBackLosesDatagrams`, `datagram.TestHistoryResumesAfterALossAndAPause`, and on real sockets
`p2p.TestHistoryArrivesWhenOnlyTheWayBackLosesDatagrams`. `p2p/dead_flows_test.go` holds the last part. No real firewall was tried.

## Cost

A peer that crashes twice in a row, each time within two minutes of being dialled, is then dialled over TCP, which is slower for as long as that connection lasts. The same can befall a young node whose own network fails.

## Review

Someone who did not write the fix had each way of a simulated link change at random between clear, lossy, dead, held up and too narrow, with history going both ways.
None of 3,000 runs wedged, though some do without the fix. `datagram.TestHistoryArrivesHoweverThePathHasChanged` keeps 100 of them. The turn to TCP was only read, and its tests run.

Such runs had once shown stalls of 20 to 100 s that nobody explained. On fresh seeds, from 900000, the code before the fix let 11 of 1,500 runs go 20 s without an answer after the path had settled, 7 of them for good.
Now none of 3,000 does: 20 had a gap of 10 s or more, and one of 15 s or more. That test now fails on a gap of 20 s.
