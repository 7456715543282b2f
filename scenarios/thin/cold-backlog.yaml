about: World 770067 in small. Most links have 1.8 times the rate of a quick chain of large blocks, and the cold start leaves each node a backlog.
warmup: 30s
blocks: 216
chain:
  interval: 278ms
  eras: [{blocks: 1, bytes: 281760}]
nodes:
  - {role: sequencer, region: a, links: [{down: 93Mbit, queue: 103ms}]}
  - {name: thin, count: 42, nat: 0.39, links: [{down: 14.5Mbit, queue: 386ms}]}
  - {name: wide, count: 6, nat: 0.39, links: [{down: 244Mbit, queue: 851ms}]}
network:
  loss: 0.01
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.2, rtt_ms: [10, 70]}
    - {name: d, share: 0.2, rtt_ms: [10]}
