# B57. `changes` sent no `undo` in ordinary reorgs

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

1. Two subscribers to every key blocked each other in a reorg of 20 full blocks, and a lone one got nothing at 40.
2. A waiting subscriber was cut off when a certificate forced the reorg.
3. So was any subscriber, after 15 s, if one removed block had overwritten more than about 12 MiB of its values.

## Cause

1. The undo of a whole branch was planned at once, and a subscriber held what it had so far while it waited for more memory.
2. An undo is made from the removed blocks' diffs and the state at the fork. The node discarded those blocks as soon as headers linked them to a rival that was final, and forgot the fork when it applied that.
   Both came before it was live again, and until then events pause.
3. An event was made whole before it was sent. One block can delete gigabytes, so no larger share of memory would do.

## Fix

1. A plan covers only the newest blocks, about 8 MiB of them, and the next is made when it has been sent. It never waits for memory: it lets go, and plans fewer blocks.
2. The blocks are discarded as before, but their records stay in the log until it is pruned, and the block store remembers in memory where they are (`discarded.go`).
   To put off the discard instead would have left them behind after a crash.
   The state is not told of finality above the fork (`applier/forks.go`) until the node has been live for five minutes, or 256 MiB or 32,768 blocks above the fork are final. That holds for every reorg, forced or not.
   To pin the old state instead would have kept its pages in memory, and stopped the freeing of disk.
3. A block whose undo needs over 6 MiB, or more than there is room for now, has no plan. Its values are read as they are due (`feed/pieces.go`), and sent as frames of one WebSocket message (`jsonrpc/pieces.go`).
   Each piece looks anew for where its values are, so a second reorg in the middle does no harm. The subscriber holds under 3 MB, takes turns for that with others ([B280](B280-closed-in-mid-undo.md)), and has 15 s for each piece.

No subscriber can extend what is kept, so some bound must end it. Past those above, in a reorg of over 16,384 blocks, and if the state is lost or the removed blocks' file is pruned meanwhile, a subscriber is cut off with `-32004` and resumes, as one that lags does.
It is never sent a wrong value: diffs and headers are checked against their hashes, and the state is read by the fork's hash.

## Tests

The first cases pass: the three in `internal/ops/rpc/undo_bug_test.go`, and `TestASubscriberIsTakenBackOverOneBlockThatDeletedManyLargeValues`.
New are `undo_test.go` there, `jsonrpc/pieces_test.go` and `applier/forks_test.go`. `TestSubscribersShortOfMemoryAreTakenBackExactlyAlongALargeBranch` checks every value across several plans.
A storm of the outside check, with 543 undos, broke no promise, and cut off one follower, whose next block had been pruned.

`TestASubscriberWhoseForkFinalityHasPassedIsToldSoAndCanResume` was altered. It required the cut-off at once, which is this bug. Its node now keeps a fork for a nanosecond, and its checks are as they were.

## Cost

For five minutes after a reorg the state keeps undo records that it would have dropped, and final blocks within the bound are not spilled. Up to 32,768 discarded blocks are remembered, in about 3 MB.
Each plan may read the diffs of all the rest of the branch, so for a subscriber to every key the time grows with the square of the depth. Not measured beyond 40 full blocks.
A large undo holds up the other messages on its connection. Its changes are not in the diff's order. Package `client` reads no event of over 64 MiB, and a `Follower` rewinds instead. An embedder is given each event whole.

## Review

Someone who did not write the fix tried to break it, and found that subscribers who read at once were closed in the middle of an undo ([B280](B280-closed-in-mid-undo.md)).

No wrong value, torn message or undo of a final block was found. Ten subscribers with least memory followed storms of large blocks and deletions, in which a second reorg, forced or not, came within 60 ms of the first, and every event was checked against the signed state.
The rest was only read. The reported `finalized` does not come from the state, a spill is put off by at most the bound, and no step of a recovery fails for the state's having more undo. A disk must have room for five minutes of overwritten values, as if finality lagged by that.
The documents left out the bound on depth. Beyond it the store may have forgotten a removed block, and a reorg of the trunk ([B110](B110-head-stops-without-finality.md)) keeps no fork. `examples/mirror` takes a large undo as any other event, but was not run on one.

The tests fail without the kept fork, the remembered discards, or the rule for spills.
The altered test was wrong to require a cut-off at once. The new one holds the same error and the same resumption once the fork has been given up, so it is as strict.
