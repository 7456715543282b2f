# Queries that wait for the disk

Figures are of a real node at the peak on a cold state, by `bench/peak.sh`, in phases of 150 blocks. They are trials, one run each, on a virtual machine whose other cores were busy.

## The problem

A query kept its worker while it waited for the disk, behind a block's reads. Three in five wait, for 3 ms at p99, so all seven workers could be asleep at once. A cold query also cost about 140 µs of CPU, against a goal of 70.

## Lending the worker

A read first asks the page cache without waiting (`RWF_NOWAIT`). Only on a miss does the task lend its worker, and up to twelve for each worker may do so. Since the runs below, only [two may on average](bugs/B3603-cold-queries-took-the-disk-from-blocks.md).

| Option | |
|---|---|
| Give up the worker for the whole query | Reads are then charged to nobody, and every query queues twice |
| Give it up on a miss, and queue for it afterwards | The task holds the lock that replacing the state waits for, and those with workers wait behind that: a deadlock |
| **Lend it, and take it back at once** | Chosen. For the rest of one step there may be more tasks than workers. So a proof of the past, whose step is long, does not lend |

The wait counts toward a request's 2 s. A heavy request also pays for it in the fair queue, and has a quarter of the places. An ordinary one does not become heavy by it.
On a file system without `RWF_NOWAIT`, such as tmpfs, every read lends.

## Past the page cache

Most buckets that queries read are read once. A miss through the page cache took 80 µs of CPU in a full cgroup, and a direct read 62 (4,000 of each, in turn).
So a bucket is read directly unless a table of 32,768 addresses has seen it lately. A cache of our own for values would need a budget, and would not serve proofs.

## Measured

| 5,000 queries a second, with the callers on four of the node's eight cores | Before | After both |
|---|---|---|
| CPU a query, µs | 180 | 151 |
| A query at p99, ms | 16.4 | 10.2 |

| After, on six cores of its own | 5,000 a second | 20,000 |
|---|---|---|
| Refused | none | none |
| A query at p99, from outside, ms | 5.3 | 15.2, with two cores for the callers |
| From its last byte to its answer, within the node; the disk's part | 3.0; 3.1 to 3.2 of those that wait | 3.0 to 3.4; 3.2 to 3.7 |
| CPU a query, µs | 157 | 87 |

## What stands in the way

**The goal of 70 µs is missed.** By `perf`, at 5,000 a second:

| µs a query | | |
|---|---|---|
| Reading the state, in the kernel | 29 | a virtual disk: one request, one sleep and one wake for each miss |
| Go's scheduler and its monitor | 30 | the excess over a phase without queries |
| Sending; receiving | 17; 5 | on loopback, where 11 of the first are the caller's receiving |
| The state, in Go | 17 | proofs, which are a tenth of the queries, are about half |
| JSON | 8 | |
| The rest of the server | 19 | |

The first three rows are already over the goal. The process's clock gives about 25 more than their sum, which this profile does not place.
With warm caches and no wake-ups the same work takes far less. By `BenchmarkKindsOfQuery`, on one core with its client:

| µs a key | Single | In a batch of 50 |
|---|---|---|
| HTTP; with a proof | 27; 39 | 8; 25 |
| WebSocket; with a proof | 27; 39 | 9; 21 |

So the cost is that of waking up for each query, which is why it falls by half at four times the rate. These were considered and not built:

- A parser of our own for the envelope would save at most 6 µs.
- Asynchronous reads would trade the thread's sleep for a turn of Go's poller, which costs as much.
- Gathering misses into batches, at 4.5 µs a read, pays only if a query waits a millisecond or more for company. The p99 has no room for that.
- Raw system calls [gained nothing before](reserving-memory.md#what-a-query-costs).
