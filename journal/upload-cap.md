# A cap on all upload

The ordinary fast chain makes a node upload about 4 TB a month, and `--upload-limit` left out the relay. So an operator could not bound the bill.

## The choice

**The option now caps everything.** A second option would have kept the first one's exemptions: four free copies of each new block, and saved copies for stragglers. Those were 260 lines with four bugs
(B1321, B1570, B1580, B1581), and a node with both options would have been hard to explain. They are deleted. A peer whose only supplier is capped below the chain's rate now falls behind, as it does behind such a link.
The risk is a sequencer's node that is upgraded with a low limit. The changelog has that step, and the node warns once a minute.

- **The transport keeps it** (`datagram/cap.go`). Chunks and answers wait for one token bucket, which saves up 100 ms. Policies are told the lesser of the link's estimate and what the cap leaves, so the relay needed no rule of its own.
- **What cannot wait is charged afterwards.** Ten times a second the driver gives its count of all bytes: QUIC's own packets, and for TCP the kernel's, with acknowledgements and repeats. Handshakes that fail are not counted, and 2% is left for them.
- **The server keeps to nine tenths of it.** Answers then wait where network groups take turns, and those that take a plain stream are capped too. In `crowded-archive` the lone newcomer needs 22 s where it needed 20 (simulated).

A larger burst would let a capped node pass chunks on at its link's speed. That was not tried, as the thin link cost nothing.

## Measured

Simulated, `capped` on 300 nodes with 25 blocks: a quarter are capped at the chain's rate.

| Seed | p50 / p99 with no cap, ms | With the cap | The most that a node used of it |
|---|---|---|---|
| 91 | 175 / 332 | 182 / 329 | 27% |
| 92 | 176 / 330 | 180 / 330 | 23% |

At the peak of the fast chain, on 100 nodes of which a quarter are capped at 10 MB/s, p99 went from 189 to 192 ms and from 190 to 198 (seeds 1 and 2). The busiest used 80% of its cap.
On the slow chain a full block takes such a node two seconds, so its price is high and few take stripes from it. The others send what it does not.

Real processes, on a busy machine: each capped node followed a chain of 120 kB/s, and was the only peer of two newcomers. nftables counted its packets for 55 s, with an MTU of 1,500 and no offloading. All four stayed at the tip.

| | Cap, kB/s | Share of it: in all | In the worst 10 s | In the worst second |
|---|---|---|---|---|
| Datagrams | 1,000 | 0.98 | 0.99 | 1.03 |
| `--no-udp` | 1,000 | 0.94 | 0.98 | 1.01 |
| `--no-datagrams` | 300 | 0.98 | 0.99 | 1.03 |
| The least cap | 64 | 0.98 | 0.99 | 1.10 |

## What it does not do

- Acknowledgements and requests always leave. If they alone exceed the cap, as in a fast download under a low one, it is exceeded. At most 10 s of that is repaid.
- **A cap of exactly 1.5 times the chain's rate is too little for a peer that has no other.** In `capped-only-peer` the chunks of 40 kB blocks take 1.46 times, and the cap lets 1.47 through. The peer then left and rejoined the relay
  for ever, up to 8 s behind (three seeds). At 1.56 times it reaches the tip and stays (four seeds), and the scenario now has that. The manual says twice.
