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

A block, a page of a scan and an event follow from data that does not change. So each is a position, from which a worker makes 64 KiB of JSON. It writes what the kernel takes, queues 8 KiB more, and drops the remainder, which it makes again later.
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

## Measured

Real nodes on one busy machine, before and after "Reserve callers' memory once, and send large results in pieces", with one run each. The node had `--memory 256MiB`, and each crowd 200 connections that dialled again when closed. The honest caller used a new connection each time.

| | Before | After |
|---|---|---|
| An event of 400 kB at 12 kbit/s | cut off twice in 300 s | arrives in 267 s |
| 100 subscribers at 1 Mbit/s, one address, an event of 2 MB | 15 had passed after 25 s; 126 closes | all in 15.6 s, which is the link's time; no close |
| 40 different blocks, each read at 20 Mbit/s | 30 after 8 s | all in 1.2 s |
| An answer of 2 MB, beside unread ones from 200 addresses | 0 of 3; 420 MiB resident | 15 of 15, in 0.4 s; 156 MiB |
| The same, from its own address | 3 of 5 | 6 of 6, in 0.9 s and at worst 4 |
| A query of 40 KB, beside stalled uploads of 1.2 MB | all, at once | all, **in 0.9 s** |
| A query of 500 KB, beside stalled uploads of 40 KB | all, at once | **18 of 19**, in 0.2 to 0.9 s |
| `starved-collector`, most resident MiB of 288 | 268 to 276 (B976's runs) | 257 to 261, in four runs |

The two rows in bold are the price. An upload used to evict stalled ones at once, and now waits for their second to end.
So is reading again: 40 blocks in a cache of six cost 25 ms of CPU each.

Each load of `lab/callers` ran for three full blocks (`onenode callers`, four cores, 1 GiB, from the honest caller's own address). No honest query failed, and the node stayed under 600 MB.
A block was answered 4 to 22 ms after its last byte, against 4 to 10 with no load. Under `subscriptions` that was up to 57 ms, and 420 before. `unread-changes` took 0.18 cores and 400 to 460 MB, and before 0.41 and 621.

`TestASiege`, with phases of 20 s and 256 MiB, stayed within memory: 346 MiB under all loads, and 461 with hostile peers too. **It missed its limit on lag.** Under callers the worst block went from 71 to 200 ms, and on the node that was left alone from 74 to 175, so that phase settles nothing. With peers too it was 199 against 77, a miss that was known.

## What a query costs

The limit is 60 µs of CPU, and 80 with a proof. **It is missed, as it was before.** These are µs at 10,000 queries a second on four cores, with 380 MB of state:

| | Plain | With a proof |
|---|---|---|
| The node, before | 55, 73, 91 | 79, 102, 113 |
| After, in turn with those | 64, 86, 92 | 93, 116, 119 |
| With raw system calls on sockets; not kept | 74, 92, 97 | 87, 132, 130 |
| With `GOMAXPROCS=2`; with 1 | 91; 56 | 121; 79 |
| A goroutine for each connection that writes a fixed reply, and parses nothing | 44 to 45 | |
| `http.Server` with that fixed reply | 72 to 78 | |

The figures rose as the machine got quieter: a node whose cores are idle wakes threads for each few queries, and in a profile Go's scheduler and its monitor took over a third. The state took a seventh, and JSON a sixteenth.
So `http.Server` alone is over the limit, and our loop around `http.ReadRequest` stays. Only answering on one thread met it. An event loop would answer so, but needs a poller of our own, and more threads whenever a read waits for the disk. It was not built.

Side by side on one thread each, at 5,000 a second, the change cost a plain query 6 to 11 µs. A small body is now left in the connection's buffer, and the response is reused.
After that, three pairs gave 58 to 73 µs against 56 to 71 before the change, and with a proof 69 to 109 against 73 to 123. So at that rate one thread does not always meet the limit either.

## Wrong guesses

- **That frames may be small.** With frames of 8 KiB, `forced-undo` of the outside check ran out of time. Its client appends each frame to all before, so an undo of 100 MB meant 600 GB of copying. A frame is now declared before all of it is made, and grows with its message.
- **That an address's share should count what it asks for.** Its small requests then kept a large one out for good: 0 of 2 answered.
- **That an unfinished request could have a second's grace** before a new connection may displace it. Under `many-headers`, five honest queries were refused.
- **That a reply may take memory and then wait for its WebSocket.** The undo ahead of it can need that memory. Found by reading; a call now takes the socket first.
- **That the code would shrink.** Package `jsonrpc` went from 3,860 lines to 3,780. Memory takes 420 of them, and a method has two calls for it. But sending in pieces took most of what was saved, and the sharing of time and connections is unchanged.
