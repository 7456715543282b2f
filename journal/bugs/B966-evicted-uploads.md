# B966. Evicted uploads stayed in memory until their next turn

## How it showed

Found by a harder crowd for [B931](B931-headers-beside-a-crowd.md), on real processes. Beside 100 peers' unfinished messages, 190 callers each on `--rpc` and `--metrics` began uploads of a megabyte together.
A node with `--memory 32MiB` took 302 to 339 MiB in three runs, where P50 allows 288. In a heap profile uploads had 88 MiB, of budgets of 48.

## Cause

An evicted connection leaves the budget at once, and its memory is given to another. But one that had just read waited for a worker first, with its buffer, behind all the others. Each of those could grow in its turn, and be evicted too.

## Fix

A read stops waiting for a worker when its connection is aborted, and fails.

A call that is evicted while it is being answered still waits for one turn. It could grow only through the queue for memory. That was read, and not attacked.

## Tests

`jsonrpc.TestAnUploadThatIsClosedLetsGoOfItsMemoryWithoutWaitingForAWorker` fails without the fix. `TestATaskThatGivesUpWaitingTakesNoWorkerAndNobodysTurn` holds the scheduler's count.
The case above is the outside check's `evicted-uploads`. With the fix it took 264 to 270 MiB, in three runs.

## Cost

None.

## Review

A tester who did not write the fix read the scheduler and the readers of HTTP and WebSockets, and found no turn that is lost or given back twice. A read that gives up leaves its task as any failed read does.

On real processes, 420 callers of nine kinds evicted each other about 27,000 times in four runs, beside honest callers whose answers were judged. Three runs had one worker, which a single lost turn would stop, and two had the race detector.
No answer was wrong, no race was reported, and afterwards the node answered, held no bytes for callers and stopped cleanly. Honest callers fared as they did without the fix (one run), and lost one connection in two runs. Under the race detector they lost many, which was not traced.

`evicted-uploads` took 265 MiB. Finished uploads, which are evicted as calls, took 265 to 272 in eight runs. **With 32 threads on three cores they broke the bound: [B976](B976-uploads-outrun-a-starved-collector.md).** Without this fix that case took 495 MiB, against 310 and 326.

The first test fails without the fix. The second passed 20 times with a scheduler that loses the worker which it is given as it gives up, and failed only in a run of 200. `TestATaskThatIsGivenAWorkerAsItGivesUpKeepsIt` now forces that order.
