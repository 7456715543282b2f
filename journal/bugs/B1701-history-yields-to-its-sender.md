# B1701. History sank to a few KB a second beside a queue at its sender

## How it showed

It is the rest of `K49` of [the known ways to fail](../fates.md). A developer (a model) saw it in simulation for [B45](B45-drained-friend.md), and cured it there only for senior peers. It breaks P41 and P42.

## Cause

While a receiver is getting chunks, it asks its senders of history to yield. They then shrank their windows at any delay of over 6 ms, wherever it was.
A queue at the sender, or on the path, does not go away when one answer yields, so the window sank to its least.

## Fix

History yields only if the receiver puts a third or more of the delay down to its own downlink. That was the rule for senior peers, and now holds for all.
Beside another queue it keeps the few packets that it does for a receiver which gets no chunks. A hostile receiver gains nothing, since it could always leave the request out.

## Tests

`datagram.TestHistoryDoesNotYieldToTheSendersQueue`, whose case of a new peer was seen to fail without the fix.

## Cost

Such an answer may keep six packets in the queue of its sender's uplink, in front of chunks. What that adds to lag was not measured.
