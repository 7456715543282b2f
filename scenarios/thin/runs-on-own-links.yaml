about: World 770018 in small. In one region most downlinks have 2.2 times the chain's mean rate, and are seconds late in each run of large blocks. They share nothing.
warmup: 30s
blocks: 249
chain:
  interval: 241ms
  clump: {blocks: 4, gap: 76ms}
  eras_in_warmup: true
  eras: [{blocks: 15, bytes: 3850}, {blocks: 31, bytes: 421085}, {blocks: 9, bytes: 5925}, {blocks: 16, bytes: 35593}]
nodes:
  - {role: sequencer, region: a, links: [{down: 72Mbit}]}
  - {name: wide, count: 24, links: [{down: 582Mbit, up: 61Mbit}]}
  - {name: thin, count: 16, region: d, links: [{down: 14.5Mbit, queue: 910ms}]}
network:
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.3, rtt_ms: [10, 70]}
    - {name: d, share: 0.1, rtt_ms: [10]}
