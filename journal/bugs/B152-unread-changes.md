# B152. Subscribers that never read kept other callers from `getBlock`

## How it showed

Found by the outside check.

In the outside check's `hostile-callers`, with `--memory 256MiB` and 200 such subscribers at other addresses, an honest `getBlock` was refused for 12.3 s on a loaded machine; the limit is 12 s.
The error blamed the caller's own address. A crowd of unread requests did the same.

## Cause

- **Those who waited for memory had no queue.** Each tried again every 50 ms, and whoever tried first got what was free.
- **An unread message is safe for a second.** When its connection was then closed, the room nearly always went to another of the crowd, the more so as a notification needs less than a block.
- A caller that did get the room could be closed for anyone who held under half as much.
- The wait for memory was counted as a wait for a worker, whose error blamed the address.

## Fix

- There is a queue (`internal/ops/jsonrpc/queue.go` and `waiting.go`), and what comes free is kept for the first in it.
- A crowd could fill the front of any single order, so three take turns: addresses that have been reading, in rotation; strangers, the latest first; and everyone, in rotation.
  The same holds between the connections of one address. An address keeps its place and its record when it connects again.
- One that might never fit holds up nobody. Small requests may pass the first, by an eighth of the budget in all. So may replies that reserved nothing, such as reports, and then they are refused.
- One that has had its turn may double its memory without another, even from what the shares leave free. Without that the first case still failed: a block got its room, and then waited behind the crowd for the last tenth.
- Memory that is held while waiting for more counts as parked after half a second, so two callers cannot block each other.
- Work in progress is closed only for a request, and only if its address holds over a quarter of the budget.
- The error says whether the address holds or asks for too much, or others hold the memory. That for a wait for workers blames nobody.

One who arrives amid a crowd, and has never read a megabyte, cannot be told from it until each has been given a reply. It is served within one round, if it asks again.
So is one whose address has been closed for not reading, until it has read another megabyte. Uploads and new subscriptions take no turn. As before, they get room at once or are refused, and give way to the first in the queue.

## Tests

`TestUnreadChangesFromOtherAddressesKeepNoCallerFromBlocks`, the first case, passes. Its body is now shared with `TestUnreadBlocksFromOtherAddressesKeepNoCallerFromBlocks`, whose crowd sends requests.
`internal/ops/jsonrpc/queue_test.go` has a test for each rule. The outside check's `hostile-callers` passed in every run, and also with its 30 s for a caller at the crowd's own address cut to the usual 12: `getBlock` was never refused.

## Cost

A request may wait 4 s for memory before it is refused, beside the 2 s for workers. Each turn takes time in proportion to the number who wait. Up to 32,768 addresses are remembered, in about 3 MB.
Callers that hold part of a batch and wait for more can be closed once they hold a quarter of the budget together. The texts of three errors have changed. Speed was not measured.

## Review

Someone who did not write the fix tried to break it, and found no fault in the queue. It did close subscribers for whom [B57](B57-no-undo.md) had parked memory ([B280](B280-closed-in-mid-undo.md)).

Serving 10,000 waiters, without connections, took the queue 0.6 s of one core in all, or 0.4 s at one address.
With least memory and 400 subscribers that never read, a `getState` of up to 2.6 MB was answered in about a second. One of 3.5 MB, which needs nearly all that an address may hold, was closed, as the cost above says.

The first case's body moved into a helper with its workload and limits unchanged, and CI still runs it, so it is as strict.

`TestACrowdOnBothSidesDoesNotDelayAnAddressThatHasBeenReading` failed in 2 runs of 9 under `-race` on two cores, and was altered. It waited for all but nine of a crowd to be in the queue or closed, but ten can hold memory.
So it idled for seconds, and counted those closed meanwhile: 69, where 3 had gone first. It and its neighbour now wait for the whole crowd, holders included. Their limits are as they were.

A second reader checked that change. The wait may count a caller twice, but by no more than can hold memory, and all who went first are still counted. The tests fail without the readers' and the strangers' order, so they are as strict.
