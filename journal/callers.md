# Charging callers for what they cost

All figures are from real processes on one machine, which was shared and very busy (load 70 to 110 on 32 cores). [The threat model](attack-catalogue.md#callers) has the final table.

## The problem

The first version sorted requests into light and heavy by their size: up to four keys was light. But a proof at the finalized block walks 900 blocks of undo records,
so an 18 KB batch took 4.8 s, and 256 of them put a node 21 s behind. With a slowed state, tests against that version showed 65 queries reading at once on 4 cores,
399 of 400 keys read for a caller that had gone, and stalled uploads failing a real submission in both of its forms.

The wrong assumption was that cost can be told from the request. It depends on the block's age, the page cache and the size of the values.

## The options

| | Why, or why not |
|---|---|
| A price for each method, and a token bucket for each address | Not built. Prices are guesses of the same kind. Behind a proxy there is one address, so no one rate is both safe and enough |
| Threads of low priority | Not built. Go's collector stops the world, and would wait for them |
| **A few workers, shared by the time that each turn really took** | It needs no prediction and no setting, counts the disk as well, and costs nothing while workers are free |

Work is cut into steps (a call, a proof, eight values), between which it yields, and stops if its caller has gone.
A query is not allowed to keep its view of the state open while it waits, because emptying a damaged state would then wait for readers that wait for workers.
It opens the block again for each step, and starts over with longer steps if the block has gone.

## Below the methods

Metering only the methods leaves whatever is cheaper than a method: pipelined garbage, WebSocket pings, parsing headers. So the meter is in the connection.
A read returns with a worker, and a write never blocks, so no library can wait for the network while it holds one.

That could not be done under `http.Server`. It reads ahead on a second goroutine, discards unread bodies inside a handler's write, and sleeps before some closes.
Each would have let a caller keep a worker. The server now loops over `http.ReadRequest` itself, which also replaced our own parser for small POSTs.
It costs something: at 10,000 queries a second, 81 to 86 µs of CPU a query against 74 to 78 at `8d8d867` (run alternately), most of it in `ReadRequest`.

Memory has since been [redesigned](reserving-memory.md). It followed one rule, that an address may take no more than it leaves free. When it runs out, stalled holders are closed, oldest first, and newcomers are not refused.
That is what mended the stalled uploads: any fixed number of slots can be filled.

## What the loads found

| Load | What happened | Cause | Now |
|---|---|---|---|
| 4,000 requests with 1,000 headers each | lag 800 ms against 200, and 1.3 GB resident | Evicted connections queued for a worker only to exit, holding their parsed headers | 100 headers at most, and a failed read takes no worker |
| 1,000 pipelining connections | an honest query took 64 ms | They were light, so it waited a whole round | Pipelined requests are heavy: 0.8 ms |
| Any | one honest query in some thousands took 0.5 to 1.5 s | The kernel or the collector had paused its turn. That time was charged, and it waited until hundreds of others had used as much | Light turns count alike |
| Heavy ones | still up to 1 s | A paused query was also moved to the heavy queue before it had done anything | Never before its first call |
| 8,000 unread subscriptions, then a hang-up | nearly two cores for many seconds afterwards | A connection's subscriptions were stopped one by one | All at once |
| 200,000 empty keys | an honest query took 33 ms | Decoding cannot yield | 20,000 values at most |

## Wrong guesses

- **That wall time is a fair measure of a turn.** It is for turns of milliseconds. For turns of 50 µs, one pause outweighs a hundred of them.
- **That those stalls were the disk.** We first reserved a worker for light work, which is right for a slow disk and stayed. The machine showed no I/O pressure at all.
- **That the rule for memory is fair by itself.** Twelve hosts that each take half of what is left, and never give it back, leave nothing. A host with over twice another's share now yields even if it is not stalled.

The old rule, that queries stand still for the last 15 ms of a block, is gone. Callers now have half of the cores while a block is applied.
We did not run the two against each other on a quiet machine.

## Queries

The target is 30,000 a second at a p99 of 10 ms, on four cores. It could not be tested: the node and the client had three busy cores between them, and together reached 15,000 a second.
At 10,000 the p99 was 47 ms, and a query cost the node 86 µs. At that cost 30,000 need 2.6 cores, so the target is doubtful while a block leaves callers two.
In the alternating runs above the p99 was 52 to 68 ms, against 16 and 56 before: a worker whose thread the kernel has paused holds up those behind it.

## The tip first

Later, on four cores of a quiet machine (`d759740e:results/one-node.md`). Callers had stood back only once a block was complete, but by then a node has decoded it and applied most of it.
Serving history already waits from a block's announcement. Now costly calls do too, after 10 ms of them, so a few honest ones never notice. A rest as long follows each wait.
With every load at once, lag went from 50 ms to 54, and the worst block from 79 to 76. Before, callers had added 110 to 220 ms to the worst, on other machines.

We first also held ordinary queries to two workers for that time. At 30,000 a second they need about two, and their p99 was 67 ms. They now keep all three.

**Callers and hostile peers together still miss**: 132 ms, and 886 at worst. Peers alone take 2.7 cores in the transport, where nothing can make them wait, and the heap is at its limit,
so the collector probably never stops. Neither has been profiled.

A query cost 90 µs there, of which `http.ReadRequest` took 8.5 and encoding 4. We kept that parser and wrote none of our own. A connection remembers its last few plain heads, and one that is
repeated byte for byte is not parsed again. A proxy that adds a request id to each gains nothing from that. With answers that encode themselves, a query now costs about 80 µs, a fifth of it the write to the socket.
