# B57. `changes` sent no `undo` in ordinary reorgs

**Partly open.** When a certificate rules out the node's head, a subscriber is cut off with `-32004` and is sent no `undo`, even if it was waiting. It must resume with `after`, and take back its newer blocks itself,
as `client.Follower` and `examples/mirror` do. It is never sent a wrong value.
It is also cut off, with `-32005` after 15 s, if a single removed block overwrote more than about 12 MiB of the values that it follows. The remedy is the same, and a narrower filter avoids it.

## How it showed

1. Two subscribers to every key blocked each other in a reorg of 20 full blocks, and a lone one got nothing at 40.
2. A waiting subscriber was cut off when a certificate forced the reorg.

## Cause

1. The undo of a whole branch was planned at once, and a subscriber held what it had so far while it waited for more memory.
2. An undo is made from the removed blocks' diffs and the state at the fork. The node discards those blocks as soon as headers link them to a rival that is final, and forgets the fork when it applies that.
   Both come before it is live again, and until then events pause.

## Fix

1. A plan now covers only the newest blocks, about 8 MiB of them, and the next is made when it has been sent. It never waits for memory while it holds any: it lets go, waits for what its newest block needs, and plans fewer blocks.
2. Not fixed, and no code was tried. To plan while events pause would only race the discard. A sound fix has the stages keep the removed diffs and the fork's state for a while after a forced unwind.

## Tests

`TestBugTwoSubscribersBlockEachOtherInAReorgOfTwentyBlocks` and `TestBugALoneSubscriberGetsNoUndoInAReorgOfFortyBlocks`, which are the first cases, pass.
`TestSubscribersShortOfMemoryAreTakenBackExactlyAlongALargeBranch` checks every value across several plans. `TestBugAWaitingSubscriberGetsNoUndoWhenACertificateForcesTheReorg` is expected to fail.

## Cost

Each plan may read the diffs of all the rest of the branch, so for a subscriber to every key the time grows with the square of the depth. Not measured beyond 40 full blocks.
The fork's state is needed until the last plan, so a slow subscriber to every key is cut off if finality passes the fork first.

## Review

Someone who did not write the fix aimed at the loop that plans again. It must end, since each try that fails with one step reserves half as much again.
`TestSubscribersShortOfMemoryAreTakenBackAlongABranchThatDeletedLargeValues` is new, has plans that outgrow the memory only at the fork, and passes. So did 32 subscribers short of memory, given a block of 60,000 writes.

With plans not cut into parts, `TestBugALoneSubscriberGetsNoUndoInAReorgOfFortyBlocks` still passes, and it is `TestSubscribersShortOfMemoryAreTakenBackExactlyAlongALargeBranch` that does not.
The undo of one block that overwrote more than about 12 MiB of values never fits an address's share, and by reading one of over 8 MiB may not.
`TestASubscriberIsTakenBackOverOneBlockThatDeletedManyLargeValues` shows it with 15 MB, and is expected to fail. No fix was tried. One block can delete gigabytes,
so no larger share would do: an `undo` would have to come in parts, which changes the API and every client.
