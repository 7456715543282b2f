about: World 770079 in small. Other traffic leaves some uplinks 65 kbit/s for 14 s. A quarter of those nodes have no UDP.
warmup: 20s
blocks: 55
chain:
  interval: 1.148s
  jitter: 200ms
  eras: [{blocks: 1, bytes: 225000}]
  eras_in_warmup: true
nodes:
  - {role: sequencer, region: a, links: [{down: 100Mbit}]}
  - {name: squeezed, count: 8, nat: 0.25, blocked_udp: 0.25, links: [{down: 100Mbit, up: 16.5Mbit, queue: 150ms}]}
  - {name: wide, count: 41, nat: 0.3, blocked_udp: 0.1, links: [{down: 100Mbit, up: 30Mbit, queue: 50ms}]}
events:
  - {do: link, group: squeezed, direction: up, rate: 1.31Mbit, at: 16s, for: 40s}
  - {do: cross-traffic, group: squeezed, direction: up, rate: 11Mbit, at: 21s, for: 14s}
network:
  loss: 0.014
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.2, rtt_ms: [10, 70]}
    - {name: d, share: 0.2, rtt_ms: [10]}
