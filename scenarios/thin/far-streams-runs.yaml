about: World 770020 in small. A few nodes without UDP have only far peers, and the large blocks come in runs.
warmup: 30s
blocks: 320
chain:
  interval: 165ms
  clump: {blocks: 4, gap: 55ms}
  eras: [{blocks: 9, bytes: 509947}, {blocks: 15, bytes: 250617}, {blocks: 35, bytes: 121602}, {blocks: 37, bytes: 1230}]
  eras_in_warmup: true
nodes:
  - {role: sequencer, region: a, cores: 8, links: [{down: 60Mbit}]}
  - {name: tcp, count: 5, nat: 1, blocked_udp: 1, region: d, cores: 8, links: [{down: 43Mbit, up: 3Mbit, queue: 69ms}]}
  - {name: wide, count: 28, nat: 0.2, cores: 8, links: [{down: 354Mbit, queue: 107ms}]}
network:
  loss: 0.0157
  loss_burst: 4.8
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 90]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 160]}
    - {name: c, share: 0.4, rtt_ms: [10, 230]}
    - {name: d, share: 0.001, rtt_ms: [3]}
