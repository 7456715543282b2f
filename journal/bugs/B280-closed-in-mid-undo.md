# B280. Subscribers that read at once were closed in the middle of an undo

## How it showed

Found by a reviewer of the fix of B57.

With `--memory 256MiB`, 16 subscribers to every key met a reorg of two full blocks. In two runs of three, some were closed with `-32005`, "others needed the memory that it held". The fix of [B57](B57-no-undo.md) had brought this in.

## Cause

Parked memory beyond a quarter of the budget goes to whoever waits for some, and in a reorg that is the other subscribers. Three kinds were parked:

- that of a message in pieces, for as long as it lasted;
- that of the connection's other subscriptions, which waited for the end of that message;
- a plan, or the room for a piece, while events paused for a second reorg.

## Fix

A subscriber waits with no memory that it can do without.

- If others wait, it gives its memory back between pieces and takes its turn for the next (`jsonrpc.GiveWay`). Only to leave it unparked would have let a few long undos keep everyone else out.
- Only one subscription of a connection takes over 16 KiB at a time (`jsonrpc/baton.go`). The others wait before they make their events, and not after.
- It drops its plan, or the room for a piece, when events pause.

## Tests

In `internal/ops/rpc/undo_test.go`, `TestSubscribersWhoReadAreNotClosedInTheMiddleOfAnUndoForThoseWhoWait` is the first case with 32 subscribers, and passes.
`TestSubscribersTakeTurnsAtThePiecesOfALargeUndo`, `TestConnectionsWithSeveralSubscriptionsAreNotClosedInTheMiddleOfAnUndo` and `TestASubscriberHoldsNoMemoryWhileItsUndoPauses` each fail without their rule.
The outside check's `hostile-callers` passed afterwards, and so did a storm with 1,056 undos.

## Cost

The subscriptions of one connection make large events one after another. A plan is made again after a pause. Speed was not measured.
A large reply that waits for the end of a message on its own connection is still parked.

## Review

Someone who did not write the fix read every path that takes or passes the baton, ran its tests, and added one in which subscriptions with large events come and go while their connections take turns for memory.
No deadlock, kept baton or torn message was found. That test did find an older way to be closed in the middle of a message ([B315](B315-closed-for-a-call.md)).

By reading only: a large reply that gets memory while its connection's undo pauses or gives way may leave no room for the next piece. The subscriber is then closed with `-32005` after 15 s, and resumes.
