about: World 770018 in small. Half of the downlinks have twice the chain's mean rate, and runs of large blocks exceed them for 7 s in every 17.
warmup: 30s
blocks: 249
chain:
  interval: 241ms
  clump: {blocks: 4, gap: 76ms}
  eras_in_warmup: true
  eras: [{blocks: 15, bytes: 3850}, {blocks: 31, bytes: 421085}, {blocks: 9, bytes: 5925}, {blocks: 16, bytes: 35593}]
nodes:
  - {role: sequencer, region: a, links: [{down: 72Mbit}]}
  - {name: wide, count: 18, nat: 0.68, links: [{down: 582Mbit, up: 61Mbit}]}
  - {name: thin, count: 22, nat: 0.68, links: [{down: 13.5Mbit, queue: 910ms}]}
network:
  regions:
    - {name: a, share: 0.25, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.25, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.25, rtt_ms: [10, 70]}
    - {name: d, share: 0.25, rtt_ms: [10]}
