about: World 7712002 in small. Twenty-seven nodes share a link of six copies of the chain, and each run of large blocks takes any uplink seconds.
warmup: 30s
blocks: 140
settle: 11s
base_fsync: 1ms
chain:
  interval: 720ms
  eras_in_warmup: true
  eras: [{blocks: 1, bytes: 5394}, {blocks: 1, bytes: 55257}, {blocks: 1, bytes: 55257}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 55257}, {blocks: 1, bytes: 5394}, {blocks: 1, bytes: 5394}, {blocks: 1, bytes: 55257}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 5394}, {blocks: 1, bytes: 55257}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 55257}, {blocks: 1, bytes: 5394}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 55257}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 5394}, {blocks: 1, bytes: 5394}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 625124}, {blocks: 1, bytes: 55257}]
nodes:
  - {role: sequencer, region: site2, cores: 3, fsync: 9ms, links: [{down: 156.983Mbit, up: 156.983Mbit, queue: 118ms}]}
  - {name: tier0, count: 70, nat: 0.17, blocked_udp: 0.12, cores: 8, fsync: 5ms, links: [{down: 8.835Mbit, up: 8.835Mbit, queue: 25ms}]}
  - {name: tier1, count: 4, nat: 0.17, blocked_udp: 0.12, cores: 3, fsync: 0s, links: [{down: 8.544Mbit, up: 8.544Mbit, queue: 21ms}]}
events:
  - {do: churn, count: 3, every: 1m0.48s}
network:
  loss: 0.0097
  loss_burst: 1.0
  queue: 13ms
  regions:
    - {name: site0, share: 0.0315, rtt_ms: [13, 131, 127, 169, 113]}
    - {name: site1, share: 0.3603, bottleneck: 21Mbit, rtt_ms: [126, 5, 109, 228, 198]}
    - {name: site2, share: 0.1581, rtt_ms: [127, 110, 19, 306, 81]}
    - {name: site3, share: 0.3059, rtt_ms: [180, 206, 270, 15, 291]}
    - {name: site4, share: 0.1442, rtt_ms: [117, 202, 74, 291, 2]}
