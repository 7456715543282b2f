about: World 770058 in small. The sequencer shares a link with twelve nodes whose own uplinks are thin, and so is every other.
warmup: 30s
blocks: 83
chain:
  interval: 729ms
  clump: {blocks: 3, gap: 300ms}
  eras_in_warmup: true
  eras: [{blocks: 11, bytes: 375118}, {blocks: 12, bytes: 157387}]
nodes:
  - {role: sequencer, region: site, links: [{down: 195Mbit, queue: 38ms}]}
  - {name: neighbours, count: 12, region: site, blocked_udp: 0.18, links: [{down: 16.75Mbit, up: 6.6Mbit, queue: 258ms}]}
  - {name: thin, count: 50, blocked_udp: 0.18, links: [{down: 16.75Mbit, up: 5Mbit, queue: 258ms}]}
  - {name: wide, count: 3, links: [{down: 416Mbit}]}
network:
  loss: 0.0066
  queue: 257ms
  regions:
    - {name: site, share: 0.001, bottleneck: 20Mbit, rtt_ms: [3, 60, 100, 140]}
    - {name: b, share: 0.333, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.333, rtt_ms: [10, 70]}
    - {name: d, share: 0.333, rtt_ms: [10]}
