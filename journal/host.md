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

**It did not make our code smaller.** About 130 of the new lines punched holes. The rest adapt the library, and are more than the handshakes and the negotiation that it took over.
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

## DCUtR and AutoNAT

Both were first left out by argument alone: a second way of introducing nodes, which the simulator could not run. They were then built (`324e6d9`, with `-tags stocknat`) and put to the same rule.
**DCUtR won, and replaced our punch in `7ce2531`. [AutoNAT won too](#autonat), and replaced our dial-back.**

The library cannot find a partner, so both sides of the comparison use the peer set's introductions. Our own punch was five packets of one byte and an ordinary dial. With DCUtR the two nodes first meet over a circuit through the introducer.

Real nodes behind the kernel's NAT, each 50 ms from the introducer (`.ci/nat-trial` at `324e6d9`). The machine was busy, and cells list the runs.

| | Ours | DCUtR |
|---|---|---|
| From the introduction to the connection, s | 0.10, 0.12, 0.12, 0.12, 0.14, 0.25 | 0.79, 0.82, 0.86, 0.89, 0.92, 0.93 |
| With 5% loss each way on both links | 0.24, 0.32, 0.33, 0.54, 0.74 | 0.80, 1.08, 1.58, 1.98; the script lost one run to a slow start |
| A symmetric NAT | not punched | not punched |
| Bytes that the introducer sends beyond its two messages (loopback) | 0 | 2,623 |
| Lines in `internal/net/p2p`, without tests | | about 300 more |

Tip lag is simulated, with each punch charged seven round trips through the introducer and those bytes. The model has no loss or queue on the circuit, so it is kind to DCUtR on thin introducers. All are trials.

| p99 in ms | Ours | DCUtR |
|---|---|---|
| `tip-nat`, 300 nodes, 20 blocks, seeds 21 and 22 | 333, 339 | 330, 338 |
| `sybil-nat`, 1,500 nodes, 10 blocks, seed 9201; the second on a later relay | 455 | 435 |
| Worlds 7338, 7349 and 7355 | 122, 162, 518 | 123, 160, 523 |
| World 7320 | 520 | 577 |
| It again, in five takes at `ec3ee9f` | 537, 527, 551, 526, 488 | 559, 460, 545, 649, 461 |

A punch takes seven times as long, but happens once for a connection that lasts. Only world 7320 passed 5%, and its five takes differ by 2% in the mean.
So the library won, though it made our code longer and added a relay to what faces the Internet. These defences had to be rebuilt on it:

| The library | What the node does |
|---|---|
| relays for anyone, and signs any number of reservations | permits one circuit for each introduction that it has sent, and one reservation for a connection |
| accepts a circuit from anyone | accepts one for each request to listen |
| takes the relay's word for a circuit's limits, and for whether it has any | reads 2 KiB of it, closes it after 10 s, and serves none of its own protocols there |
| sends to any address that the other end names, for seconds on end, and again whenever it is asked | sends only to the endpoint in the introduction: one handshake, or 8 packets |

A later review, by someone else and as an attacker, found two more. Each has a test that forces the bad case, and neither was tried over a real network.

| The library | What the node does |
|---|---|
| keeps a reservation for good if it stores it just after the connection has ended. Whoever won that race 1,024 times would end a node's use as an introducer | tells the relay of the end again, after each of its streams |
| accepts circuits one after another, and waits a minute for a relay that has stopped reading. One hostile introducer could keep out every punch | waits 250 ms |

The first attempt to charge DCUtR in the simulator collapsed `tip-nat`. That was the model's fault: it made the introduction larger than its limit, and honest nodes banned each other.

### AutoNAT

Our dial-back was a flag in the hello, after which the listener paid the dialler a visit. It needed the two to have parted, so in a small network a node had to drop a peer to learn anything, and with fewer than three it never did.
AutoNAT v2 dials from a second identity, beside the connection. The peer set still chooses whom to ask and whom to serve, through two methods of `Env`, so the simulator runs the same rules.

Simulated trials, on `c7264de` with and without the change. Scenarios have 20 blocks, and cells are tip lag p50 / p99 in ms.

| | Nodes, seed | Ours | AutoNAT |
|---|---|---|---|
| `tip-4000` | 300, 11 | 182 / 337 | 180 / 338 |
| `tip-nat` | 400, 11 and 12 | 193 / 336, 191 / 339 | 193 / 333, 191 / 345 |
| `sybil-30` | 300, 11 | 223 / 357 | 215 / 345 |
| `sybil-nat` | 500, 11 and 12 | 233 / 361, 264 / 357 | 249 / 370, 261 / 355 |
| Worlds 7300, 7309, 7312, 7320 and 7322, p99 | | 443, 224, 336, 425, 280 | 419, 221, 279, 458, 286 |
| Worlds 7338, 7349, 7355 and 7358, p99 | | 120, 160, 515, 1,509 | 120, 161, 514, 1,479 |

Only world 7320 passed 5% at p99, by less than its takes differ in the table above, and the nine together gained 2%. Behind the kernel's NAT, a node with a single peer now learns either answer (`.ci/nat`).
So the library won, though `internal/net/p2p` grew by about 350 lines and the peer set is no shorter. These defences had to be rebuilt on it:

| The library | What the node does |
|---|---|
| takes the nonce from any connection. A hostile server could send it back over the one that asked, and a node that believed itself reachable would never punch a hole | takes it only from a connection that came to the listening port |
| serves anyone, at any public address or else at any address at all | serves admitted inbound peers, within `--allow-net`, the rules on private addresses and the old rate |
| dials from a host with sockets and limits of its own | gives that host only a key. It uses the node's dialling port, meter and memory budget |
| waits for ever for the other end of a dial-back to choose a protocol | closes the connection after 3 s |
| chooses the server itself | makes a client for each request, which hears of one server |

We had guessed that the second host needs a socket of its own. It does not, since dials already leave from another port than the one that is tested.
The lab gives a node one socket, whose NAT would let the dial-back in. There a node behind NAT names a port that leads nowhere.

## What was not taken

**The host's lookup of names.** The peer set needs an address before it dials, for its group. The node calls the same resolver itself.

## Hole punching

A dial leaves from a second port, so that a call back tests the firewall. That is therefore the port whose mapping an introducer sees, and it now listens too, but only for the address and the id that have been introduced.
Dialling from the listening port, as libp2p does, would have needed a second port for the call back instead.

`.ci/nat` runs real nodes behind the kernel's NAT. With ports kept, two become peers, and one then follows the chain through the other alone. With a random port for each destination they do not, and both keep following.
Its first run found what the simulator had not: in a small network each node was still dialling the other's dead listening address when the introduction came, so it was dropped, and a pair was never introduced twice.
Punching has not been tried through a real router.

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
