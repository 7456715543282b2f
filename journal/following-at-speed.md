# Reads at the client's speed, and a new client's way to the tip

Before each read, `tessel-engine` asked the node for its status and geth for its head, twice, with all its transactions' hashes. With 4,000 transactions in the head a read took 14 to 16 ms, against geth's 0.3.
A new client could only replay the chain. The aim was 1.5 times geth's time and 80% of its rate, with promises 3 and 4 intact. **Batches meet it. A lone small read does not, and the rate of small reads is just short.**

## The witness

Only the follower moves the client's head, so a client that has been checked stays right until its process ends. What a read needs is proof that it met the same process.
A filter gives that: its id is random, and dies with the process. The proxy makes one that matches nothing, checks the client, and then begins every batch with a poll of it.
The poll and the read are one request, so no restart fits between them, and no proxy in between can hide one. A WebSocket is tied to a process already, and polls only every 100 ms, to notice a hang.

The node is still asked for every read. That now runs beside an HTTP read, whose answer waits for it. On a WebSocket it comes first, since a reply there cannot be taken back.

## Figures

Real processes on loopback, on a busy machine: a stock geth 1.17.10, and a block of 400 transfers every 2 s. Each figure is of one second. A small read is `eth_getBalance`, a batch is 100 of those, and a large read is a block of 278 kB.

Here everything shared two cores, with the load and the block builder. The programs ran alternately three times. A TCP forwarder, HAProxy, shows what any proxy costs.

| | geth, median | Forwarder | `28fb20fa` | `1757ca8f` | Now |
|---|---|---|---|---|---|
| Small, 1 caller: median in ms | 0.25 | 0.29 to 0.35 | 2.9 to 5.3 | 3.6 to 4.8 | 0.67 to 0.92 |
| The same by WebSocket | 0.13 | 0.15 to 0.24 | 4.0 to 4.9 | 3.1 to 6.1 | 0.73 to 0.92 |
| Large, 1 caller | 2.8 | | 6.5 to 9.7 | 8.2 to 9.5 | 4.5 to 5.4 |
| Small, 32 callers: a second | 13,800 | 9,700 to 10,900 | 2,200 to 3,300 | 1,800 to 2,500 | 4,200 to 6,400 |
| The same by WebSocket | 18,800 | | 2,000 to 2,900 | 2,300 to 2,800 | 5,100 to 7,300 |
| Batches, 8 callers: a second | 640 | | 290 to 390 | 230 to 280 | 490 to 590 |
| Small, 1 caller, a still head of 4,000; two runs | 0.25 | | | 14.4, 16.3 | 0.61, 0.71 |

Four designs were then compared with geth on two cores, the follower on three, the node on one and the load on two. Each ran once, beside geth alone, whose own figures varied by a third. The cells are ratios to geth's.

| | Small: time | Small: rate | Batches: rate | Large: time | WebSocket: time | WebSocket: rate |
|---|---|---|---|---|---|---|
| The witness (chosen) | 2.8 | 0.78 | 1.33 | 1.1 | 3.9 | 0.80 |
| and trusting the node's status for 10 ms | 2.8 | 0.61 | 1.27 | 1.3 | 2.1 | 0.87 |
| HTTP reads on pooled WebSockets, with no witness | 2.1 | 0.82 | 0.94 | 1.2 | 3.6 | 0.56 |
| Both | 1.9 | 0.95 | 0.95 | 1.5 | 2.2 | 0.74 |

- **Trusting the status** (`df7f25c2`, "Try trusting the node's status for 10 ms") saves about 0.2 ms. It answers for 10 ms after the node has stopped being live, which the promise forbids.
- **Pooled WebSockets** (`c858b6bc`, "Try passing HTTP reads to the client on pooled WebSockets") save about 0.2 ms, since geth is quicker on them. But every provider would need `--ws`, and the aim is still missed.
- Faster parsing, pooled buffers and a heap floor of 32 MiB were not timed apart from each other.

**What stands in the way.** A lone read wakes the follower's threads many times: `net/http` hands each request between three goroutines, once for geth and once for the node. In its profile, scheduling and the monitor thread took over a third.
The forwarder adds under 0.1 ms, so a client that reads its replies on the caller's goroutine could gain much. It was not built. On shared cores, before the faster parsing, the follower took 149 µs of CPU for a small read, against geth's 78.

## Under faults

Fourteen callers read the head by HTTP and WebSocket for 85 s. Meanwhile a geth that prunes was killed four times and frozen once, the node was killed, frozen and restarted, the follower was frozen across a restart of geth, and there were reorgs of up to 30 blocks.
Of 183,494 answers none was unsigned, or older than one that had been given before it was asked. None of 2,050 reads that were made while the node was syncing got an answer. The slowest HTTP read took 5.5 s. WebSocket reads that the frozen geth had been given waited for it. A second run, after the last fixes, had the same result in 139,425 answers.

## A client's own sync

With `--client-sync` the follower replays whenever it can, except to a client at block 0. Otherwise it names the node's proved head.

- A new client is given every head, since peers that prune serve only their last 128 states. One that has a state gets a new target only every 10 s, so that it can arrive.
- Nothing is replayed or answered while the client has a target. It moves its own head when it arrives, perhaps to a branch that has been left. After a restart the follower learns of a target from `eth_syncing`.
- The price is a needless refusal if the follower restarts while the chain is below the client's old target, as just after a reorg.

A real geth that prunes synced about 400 blocks and 59,000 accounts. One static peer was honest, and one held an abandoned branch. A caller read all the while, and no answer was of an unsigned or outdated head.

| During the sync | Ready after the fault |
|---|---|
| Only the peer with the other chain, for 12 s | 5 s after the honest one came |
| The follower killed; geth killed twice; both killed as the state was committed; geth killed just after | 2 to 4 s, and once 10 |
| A reorg of 20 | 12 and 13 s |
| The same in a full sync, with the follower killed | 11 and 12 s |
| A reorg of 100, during it or just after | never: [B3930](bugs/B3930-reorg-below-a-synced-state.md) |

## Other clients

A payload is still made from the block's RLP, so the blocks of `28fb20fa` are followed, as a run of its example showed. It now has only the fields of its fork, and `withdrawalsRoot` where op-geth as a builder would give it.
op-geth 1.101702.3 had refused the first block of an Isthmus chain. It now followed deposits, reorgs and finality, and synced from peers. With the guide's archive settings it came back from two kills.
It ignores a choice of any block that its index has, so one that prunes stays stuck after a crash, until `--client-sync` has it fetch from a peer. reth was not run.

## Installing

`go install` refuses a module that has a `replace`. A module of its own would have had to name a published commit of the root at every change, so `engineapi` joined the root module.
`tessel` links none of go-ethereum, but an embedder's module graph now names it.

## Size

The follower and its program grew from 2,158 lines to about 2,470, where the aim was no growth. One path for all HTTP reads and `singleflight` in place of a lock of our own did not pay for the witness, the sync, the metrics and the namespaces.
