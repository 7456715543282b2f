# B17. A stranger could have a node's honest peers dropped with 24 bytes

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Two connections that never said hello each sent the header of a frame of 64 MiB. The node dropped the honest peer that was in the middle of an answer, and so stayed at block 0.
Ninety-six admitted peers that each began an answer did the same.

## Cause

The budget for peers was charged what a header or a length announced. When it was passed, the connection that had held its bytes longest was ended, whoever it was,
and only a dialled one had room for an answer.

## Fix

- A frame of yamux is read in parts of 64 KiB ([B150](B150-long-yamux-frames.md)). Room for a message is made as it arrives, and is what is charged.
- Each account has a standing: a stranger, a peer that has not been asked, or one that has. They give way in that order, and the last keeps room for an answer.
- Each standing has a share, and gives way only while it is above that. Otherwise a crowd that got itself asked could hoard the budget for good, at the cost of every other peer.

[The threat model](../attack-catalogue.md#the-budget-for-peers) has the figures. One limit is left, since memory must stay bounded: if over 32 peers that were all asked fill their reserves and
the budget is full, they are judged by age again, and a slow inbound peer may be among those that go. That was [B141](B141-asked-crowd.md), which is still partly open.

## Tests

`p2p.TestTwelveBytesFromStrangersDoNotEndAnHonestPeer`, `p2p.TestACrowdThatBeginsAnswersDoesNotEndAnHonestPeer`, those in `p2p/standing_test.go`, and on real processes
`e2e.TestAStrangerCannotKeepANodeFromItsOneHonestPeer`, which was the first case and now passes.

**An existing test has changed.** `TestMessagesThatAreBegunAndNeverFinishedStayWithinTheBudget` filled the budget with four bytes a peer, which no longer can. Each now sends 640 KiB. It asserts what it did.

## Cost

A large message that comes in a stream is copied once more as its room doubles, which was not measured.

## Review

Someone who did not write the fix read it, and aimed tests at the choice of whom to end.

- **The fix had made a new way to drop honest peers.** In a crowd, an inbound peer kept no reserve at all, which is less than a stranger. Ending a quiet peer frees 3 KB, so with 50 peers inside their reserves,
  one overrun of the budget ended 40 quiet peers of 40. Every connection now keeps 48 KiB (`p2p.TestACrowdOfPeersWithinTheirReservesCannotHaveQuietOnesEnded`). The budget can be passed by that much for each inbound peer.
- The limit that is left breaks promise 5, so it is now a bug with a test.

The changed test is as strict: 640 KiB are charged the megabyte that four bytes were, and another test holds the four bytes. The new field of the harness changes nothing unless it is set.
The changed entries of `lab/defences` were run, and each test fails without its defence.

A second reviewer read the repair, for a crowd that can no longer be ended and for memory without bound, and found neither. Its test fails with it undone.
