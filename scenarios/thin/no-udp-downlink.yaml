about: World 770098 in small. The downlinks of a few nodes without UDP fall to 1.8 times the rate of a chain with some large blocks.
warmup: 30s
blocks: 360
chain:
  interval: 141ms
  jitter: 50ms
  eras: [{blocks: 1, bytes: 539562}, {blocks: 1, bytes: 19813}, {blocks: 1, bytes: 539562}, {blocks: 1, bytes: 3728}, {blocks: 1, bytes: 19813}, {blocks: 1, bytes: 5564}, {blocks: 1, bytes: 5638}, {blocks: 1, bytes: 5564}, {blocks: 1, bytes: 5564}, {blocks: 1, bytes: 19813}, {blocks: 1, bytes: 5564}, {blocks: 1, bytes: 3728}, {blocks: 1, bytes: 3728}, {blocks: 1, bytes: 539562}, {blocks: 1, bytes: 3728}, {blocks: 1, bytes: 539562}, {blocks: 1, bytes: 3728}, {blocks: 1, bytes: 3728}, {blocks: 1, bytes: 5564}, {blocks: 1, bytes: 3728}, {blocks: 1, bytes: 19813}, {blocks: 1, bytes: 3728}, {blocks: 1, bytes: 5638}, {blocks: 1, bytes: 5638}, {blocks: 1, bytes: 5564}, {blocks: 1, bytes: 5564}, {blocks: 1, bytes: 5638}, {blocks: 1, bytes: 19813}, {blocks: 1, bytes: 19813}]
  eras_in_warmup: true
nodes:
  - {role: sequencer, region: a, cores: 8, links: [{down: 227Mbit}]}
  - {name: tcp, count: 3, nat: 0.5, blocked_udp: 1, cores: 8, links: [{down: 8.6Mbit, up: 2.1Mbit, queue: 28ms}]}
  - {name: step, count: 4, nat: 0.5, blocked_udp: 1, cores: 8, links: [{down: 217Mbit, up: 45Mbit, queue: 11ms}]}
  - {name: wide, count: 28, nat: 0.3, cores: 8, links: [{down: 200Mbit, up: 80Mbit, queue: 50ms}]}
events:
  - {do: link, group: step, direction: down, rate: 8.4Mbit, at: 25s, for: 60s}
network:
  loss: 0.019
  loss_burst: 3.2
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 120, 200, 280]}
    - {name: b, share: 0.3, rtt_ms: [10, 100, 180]}
    - {name: c, share: 0.2, rtt_ms: [10, 140]}
    - {name: d, share: 0.2, rtt_ms: [10]}
