about: World 610008 in small. The sequencer and six nodes share a link with room for five copies of the chain.
warmup: 30s
blocks: 220
chain:
  interval: 500ms
  jitter: 300ms
  eras_in_warmup: true
  eras: [{blocks: 2, bytes: 300000}, {blocks: 1, bytes: 14000}, {blocks: 1, bytes: 160000}]
nodes:
  - {role: sequencer, region: site, links: [{down: 38Mbit, queue: 18ms}]}
  - {name: site, count: 6, region: site, nat: 0.45, blocked_udp: 0.11, links: &links [{share: 0.35, down: 18Mbit, queue: 140ms}, {share: 0.55, down: 90Mbit, up: 42Mbit, queue: 25ms}, {share: 0.1, down: 18Mbit, up: 5Mbit, queue: 200ms}]}
  - {name: a, count: 40, region: a, nat: 0.45, blocked_udp: 0.11, links: *links}
  - {name: b, count: 40, region: b, nat: 0.45, blocked_udp: 0.11, links: *links}
  - {name: c, count: 40, region: c, nat: 0.45, blocked_udp: 0.11, links: *links}
network:
  loss: 0.0014
  queue: 688ms
  regions:
    - {name: site, share: 0.1, bottleneck: 15.6Mbit, rtt_ms: [4, 60, 100, 150]}
    - {name: a, share: 0.3, rtt_ms: [10, 80, 120]}
    - {name: b, share: 0.3, rtt_ms: [10, 90]}
    - {name: c, share: 0.3, rtt_ms: [10]}
