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

`jsonrpc.TestBugAnEvictedUploadIsKeptUntilAWorkerIsFree` fails without the fix. `TestATaskThatGivesUpWaitingTakesNoWorkerAndNobodysTurn` holds the scheduler's count.
The case above is the outside check's `evicted-uploads`. With the fix it took 264 to 270 MiB, in three runs.

## Cost

None.
