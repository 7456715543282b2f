about: World 770010 in small. A few nodes without UDP start late, on twice the rate of a heavy chain, among thin uplinks.
warmup: 20s
blocks: 150
chain:
  interval: 344ms
  jitter: 60ms
  eras: [{blocks: 1, bytes: 416000}]
  eras_in_warmup: true
nodes:
  - {role: sequencer, region: a, cores: 8, links: [{down: 359Mbit}]}
  - {name: tcp, count: 5, blocked_udp: 1, cores: 8, links: [{down: 19.7Mbit, queue: 57ms}]}
  - {name: wide, count: 10, nat: 0.3, cores: 8, links: [{down: 300Mbit, up: 53Mbit, queue: 50ms}]}
  - {name: thin, count: 24, nat: 0.3, cores: 8, links: [{down: 93Mbit, up: 25Mbit, queue: 250ms}]}
network:
  loss: 0.011
  loss_burst: 4.4
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.2, rtt_ms: [10, 70]}
    - {name: d, share: 0.2, rtt_ms: [10]}
