# B767. Beside chunks that filled a downlink, the block that held up the head came at 0.1 Mbit/s

## How it showed

Found by traces of random world (`d759740e:results/worlds.md`) 770097 and of `cold-backlog`. All figures here are simulated.

A node that returned to the relay with three or four blocks still to fetch got every new block at once. But its head stood still for 12 to 40 s, since all answers together had 0.1 to 1 of its 10 to 14 Mbit/s.

## Cause

The parents may keep 100 ms of queue at a downlink, and history backs off at a few packets. So while chunks keep the link busy, an answer gets next to nothing, even if it is not asked to yield.
The rules for staying in the relay reckon that answers get what the stream's mean rate leaves. [B781](B781-answers-behind-chunks.md) was the same over TCP.

## Fix

Any peer that owes the next block is urgent, and not only one on TCP. While its answer arrives in datagrams over a full downlink, the parents get 0.6 of their shares (`datagram/downlink.go`).
Their chunks wait, oldest first ([B766](B766-tiers-before-age.md)), and none is lost. That they are held back then does not raise the estimate of the link.

Tried, and dropped: not asking the peer to yield, and nothing else, which left nodes 43 s behind; and 0.4 of the shares, which was no better.

## Tests

`TestChunksThatFillADownlinkLeaveRoomForAnUrgentAnswer` in `lab/simnet`. There the answer has 4.7 of 15 Mbit/s, and 0.7 without the smaller shares.

## Cost

If the answer is slow for another reason, such as a thin or lying supplier, two fifths of a full downlink lie idle until the block has come from somewhere. The head is held up for that long in any case, but later blocks come later.
A node that is over 256 blocks behind has no urgent peer.

## Review

A tester who did not write it ran only simulations. Its test fails at `760e53eb`, and no existing test was changed.

One slow or lying supplier does trigger the cost. With an urgent answer that came at 64 kbit/s, the chunks had 11.6 of 15 Mbit/s for the 30 s that were measured, and otherwise 14.3.
That did not hold a whole node back. Six nodes on 1.6 times the chain's rate were cut off for 5 s, among 16 liars with 150 kbit/s that claimed much more. From 30 s on they were at most 8.6 s behind, against 20.5 at `760e53eb`, and in the last 135 s at most 0.6 with both (one run each).
After the same outage among honest peers with 400 kbit/s, the worst lag was 19 to 20 s, against 21 to 22. With only TCP it was 12 to 13 s with both (two seeds each).
