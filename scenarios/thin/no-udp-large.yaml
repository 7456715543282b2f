about: The nodes of no-udp, with full blocks.
warmup: 30s
blocks: 55
chain:
  interval: 2s
  eras: [{blocks: 1, bytes: 1000000}]
  eras_in_warmup: true
nodes:
  - {role: sequencer, region: a, links: [{down: 100Mbit}]}
  - {name: wide, count: 35, nat: 0.3, links: [{down: 340Mbit, queue: 15ms}]}
  - {name: tcp, count: 4, nat: 0.5, blocked_udp: 1, links: [{down: 14Mbit, up: 0.3Mbit, queue: 17ms}]}
network:
  loss: 0.02
  loss_burst: 2
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.2, rtt_ms: [10, 70]}
    - {name: d, share: 0.2, rtt_ms: [10]}
