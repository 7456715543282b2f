# The libp2p host

## The problem

The first node spoke libp2p on the wire but held its connections itself. That was [decided by reading](transport.md), and never measured. Since then it had come to need identify,
announced addresses and hole punching, and nobody else reviewed its handshakes. The rule for this trial was that the library wins, unless it costs over 5% of tip lag or a defence that cannot be rebuilt on it.

Both were built below the same `Env`: our own layer is `bd9f5b9`, and the host `eb6588a`. **The host won.**

## Figures

All are from real processes, with the two builds run alternately. Cells with several figures list the runs.

| | Our layer | The host |
|---|---|---|
| 8 nodes on 3 shared cores, 30 full blocks, seeds 7201 to 7206: lag p50, ms | 185, 169, 169, 186, 183, 175 | 189, 180, 168, 171, 188, 171 |
| p99 | 295, 260, 328, 567, 238, 408 | 338, 259, 333, 384, 236, 338 |
| CPU for a block, ms | 91, 86, 92, 103, 83, 96 | 89, 84, 93, 116, 85, 104 |
| most resident, MB | 116, 116, 116, 118, 115, 117 | 120, 120, 118, 123, 117, 119 |
| `tip-48`, seeds 7101 to 7103, on a machine that had 17 to 39% of its time stolen: p50, ms | 708, 458, 424 | 703, 368, 388 |
| p99 | 1,353, 684, 636 | 1,416, 601, 897 |
| The siege's 130 peers for 30 s, `--memory 256MiB`, two shared cores: lag p50, ms | 129, 138, 123 | 119, 114, 117 |
| cores | 1.01, 0.98, 1.00 | 1.02, 1.02, 0.95 |
| most resident, MiB, of a limit of 512 | 459, 454, 453 | 433, 440, 452 |
| Frames of one byte over QUIC, over yamux and from dialled peers: the most resident in nine runs, MiB | 131 | 125 |
| Frames of 128 bytes from 48 callers: MiB | 344, 380, 317 | 418, 395, 405 |
| The program, MB | 38.9 | 44.2 |
| Lines in `internal/net/p2p`, without tests | 3,797 | 4,305 |

No quiet machine was to be had. The runs show no cost in lag at the median, but their p99 varies by far more than 5%, so they cannot rule out that much there.
Little difference was to be expected, since chunks travel in datagrams and never pass through the host. The 128-byte frames are the one figure that is clearly worse. Connections that
have ended are collected at once (there is a test), and the cause was not found.

**It did not make our code smaller.** About 130 of the new lines punch holes. The rest adapt the library, and are more than the handshakes and the negotiation that it took over.
What it brings is that those, identify and ping are now code that others review and that other clients are tested against.

## What had to be rebuilt

Every defence could be, and passes the test that it had before.

| The stock host | What the node does |
|---|---|
| fixes QUIC's windows and its 256 streams, and shows nothing of the frames that it holds | lends it our sockets (`LendTransport`), which set both and add the [meter](peer-costs.md). It borrows only wildcard sockets, so ours say that they are one |
| queues 32 packets that are not QUIC | takes datagrams off below it |
| reads its own streams, and hides the ids of yamux's | wraps each connection between the transport and the host, and brings a yamux of its own with a meter |
| asks every peer to identify itself, and keeps the answer for over a minute after it has left: 75 KB for each of 60 hostile visitors | refuses the host that stream. It answers identify, asks nobody, and keeps 1.6 KB |
| answers any number of proposals and pings | reads 2 KiB of a stream that is not a lane, and of a handshake on TCP |
| refuses the newest connection when it is full, and allows eight for an address | keeps the gate. The resource manager bounds only the growth of windows |
| dials every address that it has heard of, merges two dials to one id, backs off, and stops using UDP after many failures, all of which a poisoned address can steer | gives it one address for the length of one dial. The transports refuse any other, which is also how `--allow-net` binds the library |
| answers a dial with a connection that is saying goodbye | waits for that to end |

`libp2p.New` would link in WebRTC and the other transports, so the host is put together from its parts.

## What was not taken

These were left out on the following arguments. They were not built, so there are no figures.

- **AutoNAT.** The peer set's dial-back answers the same question, and the simulator runs it. AutoNAT needs identify to find its servers, and a second host that dials whoever asks.
- **DCUtR and circuit relays.** They would be a second way of introducing nodes, which the simulator could not run, and in which the relay carries a whole connection. The [peer set's](../docs/protocol/peers.md#hole-punching)
  takes two messages. The library's own punch counts as a dial to that id, so two nodes that were introduced in both directions at once would each only wait. Ours is five packets of one byte, and an ordinary dial through the host.
- **The host's lookup of names.** The peer set needs an address before it dials, for its group. The node calls the same resolver itself.

## Hole punching

A dial leaves from a second port, so that a call back tests the firewall. That is therefore the port whose mapping an introducer sees, and it now listens too, but only for the address and the id that have been introduced.
Dialling from the listening port, as libp2p does, would have needed a second port for the call back instead.

`.ci/nat` runs real nodes behind the kernel's NAT. With ports kept, two become peers, and one then follows the chain through the other alone. With a random port for each destination they do not, and both keep following.
Its first run found what the simulator had not: in a small network each node was still dialling the other's dead listening address when the introduction came, so it was dropped, and a pair was never introduced twice.
Punching has not been tried through a real router, or with delay on the path.

## `x/net` or the raw socket

The other way is `54c3be8`, with `-tags batched`: an ordinary socket, `ReadBatch` and `WriteBatch`, the same segmentation offload, and the same ticks by `time.Sleep`.
`onenode run` with 40 neighbours and 24 full blocks, the node on four cores of the machine whose time was stolen, in pairs:

| CPU for a block, ms | first pair | second | third |
|---|---|---|---|
| raw | 293 | 226 | 225 |
| `x/net` | 332 | 285 | 268 |
| for the noise: the raw socket twice, on our own layer | 516 and 348 | 243 and 239 | 241 and 242 |

The relay gave the node different shares to send: 1.65, 1.47 and 1.87 copies with the raw socket, and 1.93, 1.82 and 1.52 with `x/net`. So only the third pair rules that out as the cause, and the first is within the noise.
The raw socket saved 12 to 21%, of a node whose [CPU is a target](one-node.md), and it stays. Other systems use `x/net` to read.
