# One node from genesis, at a gigabit

`catchup-genesis`: 6.8 GB from four archives at 90 ms, on 4 cores, within 120 s. Real processes on one machine; runs are in `d759740e:results/sync.md`.

We expected replay to be the limit. It was the download, and replay was the cause.

| Quiet machine, node confined to 4 cores, seed 1 | Download | Result |
|---|---|---|
| `1b25cbc` | 50 MB/s, sinking to 30 | 65,000 of 90,000 blocks when the run ended at 160 s |
| `53591f6`: spare threads, a reader that steps aside, twice the state's memory | 59, sinking to 31 | 67,000 at 150 s |
| `b6505ad`: also renews slack connections, and lets a window fill for 5 s | 53 to 91 throughout | **116 s** |

Printing each archive's QUIC statistics every second showed two things, on a loaded machine:

- The link was full until replay began. Then every connection lost about a thousand packets at once, on a lossless path: the node had not read its socket in time.
  Reno cut its window several times, and regains one packet in each round trip, which at 90 ms is 0.17 MB/s each second.
- Other connections lost nothing and still sat at 4 to 8 MB/s. Jitter in the round trip had ended their slow start early.

**Wrong guess: that avoiding the losses would do.** The socket's reader now yields every 32 packets, so that quic-go's queue of 256 drains (`internal/net/p2p/socket.go`), and a node that is far behind runs more
threads than workers (`node/runtime.go`). Together they moved the early rate and not the decay. We have no run that shows either to be needed by itself. One hiccup in two minutes is enough, and there is always one.

**What worked: a new connection.** quic-go's congestion control cannot be replaced or reset from outside, but a new connection starts slow start again. While a long download from a few distant archives
has work to give out and budget to spare, the node reconnects to the slowest every 4 s, and ever more rarely if that gains nothing. It never drops its only archive.
That was a workaround, and went in `76508c1`: a [detour](history-in-datagrams.md) does not slow down for one hiccup.

At 0.1% loss, 3,000 blocks took 30 s with renewal and 48 s without (loaded machine, one run each). That is about 60 and 40 Mbit/s.

Smaller windows also cost more: the first 67,000 blocks took 355 CPU-seconds with windows of two seconds' download, and all 90,000 took 335 with five. Renewal, the longer wait and some work on the state went in
between the same two runs, so we cannot split the gain between them.

Not tried: holding replay's threads at a lower priority.

## Making the history

The lab first fed history to a node over RPC: two minutes for 15,000 blocks, and hopeless for nine million. It now signs with the real state store behind it and writes the block store directly, in about a minute
for 90,000 blocks. So in these runs the archives and the signer share the node's tree code; the checker's own replay covers only histories of up to 12 million writes.
