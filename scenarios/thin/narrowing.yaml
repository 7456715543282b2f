about: World 9041 in small. The uplinks of a few nodes without UDP narrow from 1.3 to 0.3 Mbit/s in the last minute.
warmup: 30s
blocks: 213
chain:
  interval: 283ms
  jitter: 69ms
  eras: [{blocks: 1, bytes: 12345}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 166000}]
  eras_in_warmup: true
nodes:
  - {role: sequencer, region: a, links: [{down: 100Mbit}]}
  - {name: wide, count: 53, nat: 0.3, links: [{down: 340Mbit, queue: 15ms}]}
  - {name: tcp, count: 6, nat: 0.5, blocked_udp: 1, links: [{down: 22.5Mbit, up: 1.3Mbit, queue: 17ms}]}
events:
  - {do: cross-traffic, group: tcp, direction: up, rate: 0.99Mbit, at: 16s, every: 17.4s, for: 16.8s}
network:
  loss: 0.02
  loss_burst: 4.7
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.2, rtt_ms: [10, 70]}
    - {name: d, share: 0.2, rtt_ms: [10]}
