# B140. A crowd that takes its answers slowly keeps a server from its other peers

**Open.** About 60 hostile peers can keep a node's room for answers full, for 100 kbit/s each. A peer that has no other supplier then gets about one answer each time that the room turns over,
which the crowd can make a minute or two, and more on a thin uplink. It advances but does not reach the tip, which breaks promise 5. One that takes under 100 kbit/s may be dropped before each full block has arrived.
New blocks in the relay are not affected.

To avoid it, give the server room for every peer: a `--memory` of 17 MiB for each peer, and 400 MiB more. That is 2.5 GiB for 120 peers, or `--max-peers 36` at the default. This follows from the limits, and was not tried.

## How it showed

The review of [B37](B37-herd.md) found it, with a stand-in for the transport. No real process was attacked so.

## Cause

An answer is held whole until it has been taken, and the room holds about 60. The last 8 MiB are for quick peers, but a peer that has just come counts as quick, and nothing takes room back from one that proves slow.

## Fix

None yet. Turns are now fair, so the crowd no longer takes them all: in the test a quick peer gets 11 blocks of 60, where it got 1. These were considered, and not built:

- Ending whoever is slow in the room for quick peers drops an honest herd again, since all of that has just come too.
- Recalling such an answer is gentler, but one in a stream cannot be recalled, so it needs the first as well.
- A lower pace for a stall spares slower peers, and lets the crowd hold the room for longer.

The cure is probably to hold only the part of an answer that is under way, and to read the rest from the disk when it is due.

## Tests

`serve.TestBugACrowdThatTakesAnswersSlowlyDoesNotKeepAQuickPeerFromTheTip` and `p2p.TestBugAVerySlowPeerIsNotEndedWhileOthersFillTheRoomForAnswers` are expected to fail.

## Cost

None so far.
