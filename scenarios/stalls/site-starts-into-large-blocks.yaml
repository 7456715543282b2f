about: World 8400094 in small. Thirty-eight nodes start behind one link of 14 Mbit/s, just as the chain has a run of large blocks.
warmup: 30s
blocks: 43
settle: 12s
chain:
  interval: 1412ms
  eras_in_warmup: true
  eras: [{blocks: 8, bytes: 10KB}, {blocks: 6, bytes: 813KB}, {blocks: 4, bytes: 15KB}, {blocks: 1, bytes: 813KB}, {blocks: 6, bytes: 10KB}, {blocks: 1, bytes: 813KB}, {blocks: 2, bytes: 10KB}, {blocks: 1, bytes: 813KB}]
nodes:
  - {role: sequencer, region: outside, links: [{down: 50Mbit, queue: 17ms}]}
  - {name: outside, count: 40, region: outside, nat: 0.32, blocked_udp: 0.15, links: &links [{down: 119Mbit, queue: 36ms}]}
  - {name: site, count: 38, region: site, nat: 0.32, blocked_udp: 0.15, links: *links}
network:
  loss: 0.0004
  queue: 110ms
  regions:
    - {name: site, share: 0.5, bottleneck: 14Mbit, rtt_ms: [17, 190]}
    - {name: outside, share: 0.5, rtt_ms: [60]}
