about: World 8400070 in small. Nodes without UDP start on a chain of 22 Mbit/s, of which each lossy stream carries a twentieth.
warmup: 30s
blocks: 280
settle: 3s
chain:
  interval: 258ms
  clump: {blocks: 4, gap: 45ms}
  eras: [{blocks: 1, bytes: 700KB}]
  eras_in_warmup: true
nodes:
  - {role: sequencer, region: a, cores: 8, links: [{down: 933Mbit}]}
  - {name: tcp, count: 4, nat: 1, blocked_udp: 1, region: d, cores: 8, links: [{down: 215Mbit, up: 55Mbit}]}
  - {name: others, count: 44, cores: 8, links: [{share: 0.8, down: 215Mbit, up: 55Mbit}, {share: 0.2, down: 255Mbit}]}
network:
  loss: 0.016
  loss_burst: 1
  regions:
    - {name: a, share: 0.4, rtt_ms: [10, 60, 100, 90]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 130]}
    - {name: c, share: 0.3, rtt_ms: [10, 160]}
    - {name: d, share: 0.001, rtt_ms: [90]}
