about: World 770053 in small. The publisher has four times the chain's mean rate, and needs 4 s for each run of large blocks.
warmup: 30s
blocks: 299
chain:
  interval: 201ms
  clump: {blocks: 5, gap: 27ms}
  eras_in_warmup: true
  eras: [{blocks: 36, bytes: 3201}, {blocks: 9, bytes: 182787}, {blocks: 24, bytes: 4627}]
nodes:
  - {role: sequencer, region: a, links: [{down: 8Mbit, up: 4.6Mbit, queue: 250ms}]}
  - {name: wide, count: 44, nat: 0.29, blocked_udp: 0.13, links: [{down: 126Mbit, up: 54Mbit, queue: 183ms}]}
network:
  loss: 0.003
  loss_burst: 3.8
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.2, rtt_ms: [10, 70]}
    - {name: d, share: 0.2, rtt_ms: [10]}
