# B152. Subscribers that never read keep other callers from `getBlock`

**Open.** While a few hundred subscribers to `changes` ask for large blocks and never read, a caller at another address can have `tessel_getBlock` refused with -32005, or its connection closed.
The error says that its address is using more than its share, which is untrue. No answer is wrong. Try again, or ask another node. A larger `--memory`, up to 1 GiB, should shorten it (not tried).

## How it showed

In the outside check's `hostile-callers`, with `--memory 256MiB` and 200 such subscribers at other addresses, an honest `getBlock` was refused for 12.3 s on a loaded machine; the limit is 12 s.
Three runs on a quieter machine gave 3.1, 6.2 and 5.0 s. The node kept the tip and its memory, and `getState` was served at once.
[The threat model](../docs/threat-model.md) says that an unread reply is closed when another caller needs the room.

## Cause

This is from reading `internal/ops/jsonrpc`. The test's errors and metrics agree with it, but no fix has confirmed it.

- **Those who wait for memory have no queue.** `task.grow` tries again every 50 ms, and whoever tries first gets what is free. A request gives up after 2 s, and a subscription after 15.
- **An unread notification is safe for a second** (`stalledAfter`). When its connection is then closed, the room nearly always goes to another of the waiting subscribers, whose notification is safe for a second too.
  So the crowd is closed one budget's worth at a time: in the test about 25 connections a second, while 21 to 22 MB of the 25 stay held.
- **A block needs more room than a notification:** four times its payload, against three times its diff, and as much again must be left free. So the crowd takes the room before there is enough for the block.
- A caller that does get the room can be closed for a subscriber's sake, since `mustYield` takes it from whoever holds over twice as much, even one that is not stalled.

`grow` counts its wait as waiting for a worker, so `check` returns `errOverShare`. That is why the error blames the caller's address.

## Fix

None has been tried. The one to try is a queue for memory in `callerTable`: freed room is kept for the first in the queue until it has enough, and requests take turns with subscriptions, so that a request waits for about one `stalledAfter` however many subscribers wait.
A request that is still being answered should not be closed for a notification's sake, and one that waited in vain for memory should be told that.
A crowd of unread requests would still be ahead in such a queue, and needs a test of its own.

## Tests

`TestBugUnreadChangesFromOtherAddressesKeepACallerFromBlocks`, in `internal/ops/rpc`, is expected to fail. It has 400 subscribers, each at its own address, and asks for a full block for 10 s.
It failed in 8 of 8 runs, on two or four cores, with 3 to 9 of the 7 to 11 calls refused; one is enough to fail it.

## Cost

None, as nothing has changed.
