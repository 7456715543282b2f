# Reserving memory for callers

## The problem

The RPC [granted memory as work went on, and closed others' connections when it ran out](callers.md). Memory could be free, held, kept, parked, stalled or spared, a method had seven calls for it, and uploads polled the garbage collector.
Five bugs were open: [B513](bugs/B513-node-hangs-up-on-a-slow-link.md), [B542](bugs/B542-slow-subscribers-close-each-other.md), [B967](bugs/B967-small-containers.md), [B976](bugs/B976-uploads-outrun-a-starved-collector.md) and [B977](bugs/B977-waiting-uploads-evict-each-other.md).

Most had one cause. **Megabytes were held for as long as the caller chose.** An honest slow reader and a hostile one look the same, so every rule that closed one closed the other.

## The options

| | |
|---|---|
| A FIFO semaphore, never revoked, with a deadline for each piece | Not built. 200 callers that each ask for 2 MB and never read pass through 24 MiB twelve at a time. With a deadline of 15 s, the next caller waits four minutes. A short deadline is B542 again |
| Spooling to disk, as proxies do | Not built. The disk needs the same budget, and P54 forbids the writes |
| **Hold nothing where that is possible, and reserve for the rest** | Built |

## What holds nothing

A block, a page of a scan and an event follow from data that does not change. So each is a position, from which a worker makes 64 KiB of JSON. It writes what the kernel takes, keeps the rest of one 8 KiB frame, and drops the remainder, which it makes again later.
The data comes from three caches that all callers share: blocks, indexed diffs and pages of undo. A miss costs time, which the scheduler already shares fairly.

A caller that never reads now holds what an idle one does. Nobody need be closed for it, and a WebSocket needs no deadline.

Undo had two mechanisms: a plan that each subscriber kept, and pieces for when that did not fit. It now has one. A plan makes up to 4 MiB of pages, and puts them in the cache under the filter's hash.

## What is reserved

Uploads, answers to large queries, reports, plans while they are made, and filters. An answer cannot be streamed: its block may be gone before it is read, and an error could no longer be sent.

There are three pools, for requests, subscriptions and replies, taken in that order. A task that must wait first gives back what it has of that pool. An answer's size shows only as it is read, so it is extrapolated from the first keys, and if that much is not free, the work is dropped and done again after the wait.

**A reservation that can never end has no safe form**, since an upload goes at its sender's pace. So one rule is left of eviction. A holder must move an eighth of its reservation in each second that it waits for its caller. If it has not, and somebody waits, and its address holds at least the mean, it closes its own connection.
Nobody chooses a victim, and memory is free only once its holder has let go.

## The queue

Four orders take turns: the smallest request, those who were prompt last time, the latest stranger, and everyone in rotation. The last three are the old ones.
The first is new because uploads now queue, where they used to evict. A crowd that connects again and again is always the latest stranger.
