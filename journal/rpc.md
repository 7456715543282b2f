# The RPC: our own envelope, and a way in for blocks that skips JSON

All figures: one machine, `GOMAXPROCS=4`, client and server in one process, commit 9eb86a8, three runs each. The machine was shared and busy
(load 50 on 32 cores), so read the ratios, not the last digit.

## The problem

Two calls are on hot paths. A node must answer 20,000 single-key queries a second on 4 cores. And the sequencer's call to hand over a 1 MiB block comes
after the header is signed, so every millisecond of it is tip lag for every node, out of a budget of 500.

## A library, or 500 lines

`creachadair/jrpc2` was the plan. With methods that do nothing, run alternately:

| | `jrpc2` behind its HTTP bridge | `internal/ops/jsonrpc` on `go-json-experiment/json` |
|---|---|---|
| A query, of wall time on 4 cores | 50 to 61 µs (17,000 to 20,000 a second) | 17 to 21 µs (49,000 to 60,000) |
| A block as 2 MB of hex | 112 to 116 ms | 7.4 to 8.4 ms |

The library would have taken a fifth of the lag budget by itself, and left no room on queries. We kept libraries for JSON, HTTP and WebSocket,
and wrote the envelope, where the limits had to go anyway. Small POSTs [later](one-node.md#queries) went round `net/http` too.

Against a real node with 10 full blocks of state on a disk in memory (`go test ./internal/ops/rpc -bench . -cpu 4`), the client's work included:

| | |
|---|---|
| The reference mix of queries | 39,000 to 54,000 a second |
| Submitting a full block, spelt out as `tessel_getBlock` returns it | 25 to 28 ms |
| packed, as hex | 15 ms |
| packed, as bytes to `POST /block` | 2.7 to 3.0 ms, with hashing and checking it |

So the Go client posts bytes. The JSON forms stay, for signers in other languages.

## Bounding memory without refusing ordinary queries

This has since been [replaced](callers.md).

A limit on each request is no bound, since there are 1,024 connections. A limit on requests in flight lets slow callers starve honest ones.
So messages up to 64 KiB are free, and larger ones share one budget.

**A mistake.** A reply was charged to the budget only once it had been encoded, so every connection could be building 16 MiB at the same moment.
Heavy work now takes one of four slots until its reply is encoded. After that (0250e5e), with 450 connections that each asked for 100 full blocks and
never read, and 450 that each stalled in a 5 MB upload, a node peaked at 840 MB. It answered all of 8 small queries, in 1 to 30 ms, and its lag stayed under 100 ms.

Not defended: someone who holds all 1,024 connections, or who simply keeps the cores busy. That is a proxy's job.

## What the public port may say

The status page shows peers by group and score, and the same report would give an attacker the list of peers to displace, and perhaps the address of a
hidden sequencer. Trusting callers on loopback fails as soon as there is a proxy in front. So the public report numbers the groups and leaves out ids,
addresses and dial errors, and only the Unix socket has the rest.
