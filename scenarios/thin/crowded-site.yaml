about: World 20081 with fewer nodes outside. A hundred nodes, most on 1 Mbit/s up, share a link with room for 5.9 copies of the chain.
warmup: 30s
blocks: 514
settle: 10s
base_fsync: 1ms
chain:
  interval: 214ms
  clump: {blocks: 3, gap: 15ms}
  eras_in_warmup: true
  eras: [{blocks: 1, bytes: 39802}]
nodes:
  - {role: sequencer, region: site1, cores: 5, fsync: 1ms, links: [{down: 42.673Mbit, up: 42.673Mbit, queue: 11ms}]}
  - {name: tier0, count: 10, nat: 0.52, blocked_udp: 0.12, cores: 3, fsync: 6ms, links: [{down: 25.515Mbit, up: 3.884Mbit, queue: 480ms}]}
  - {name: tier1, count: 12, nat: 0.52, blocked_udp: 0.12, cores: 6, fsync: 12ms, links: [{down: 31.857Mbit, up: 31.857Mbit, queue: 951ms}]}
  - {name: tier2, count: 108, nat: 0.52, blocked_udp: 0.12, cores: 6, fsync: 0s, links: [{down: 8.965Mbit, up: 1Mbit, queue: 597ms}]}
  - {name: tier3, count: 15, nat: 0.52, blocked_udp: 0.12, cores: 6, fsync: 2ms, links: [{down: 263.056Mbit, up: 263.056Mbit, queue: 115ms}]}
  - {name: tier4, count: 36, nat: 0.52, blocked_udp: 0.12, cores: 6, fsync: 1ms, links: [{down: 160.171Mbit, up: 8.606Mbit, queue: 46ms}]}
events:
  - {do: cross-traffic, group: tier0, share: 0.30, direction: down, rate: 19.263Mbit, at: 15.884s, every: 18.849s, for: 15.772s}
  - {do: cross-traffic, group: tier0, share: 0.20, direction: up, rate: 2.834Mbit, at: 101ms, every: 9.505s, for: 2.574s}
  - {do: cross-traffic, group: tier1, share: 0.44, direction: down, rate: 17.322Mbit, at: 4.359s, every: 5.427s, for: 2.835s}
  - {do: cross-traffic, group: tier1, share: 0.07, direction: up, rate: 24.564Mbit, at: 4.013s, every: 4.022s, for: 1.275s}
  - {do: cross-traffic, group: tier2, share: 0.48, direction: down, rate: 1.543Mbit, at: 2.095s, every: 6.508s, for: 6.245s}
  - {do: cross-traffic, group: tier2, share: 0.21, direction: up, rate: 0.612Mbit, at: 3.182s, every: 6.6s, for: 5.252s}
  - {do: cross-traffic, group: tier3, share: 0.49, direction: down, rate: 86.423Mbit, at: 3.064s, every: 18.896s, for: 9.184s}
  - {do: cross-traffic, group: tier3, share: 0.16, direction: up, rate: 75.102Mbit, at: 1.353s, every: 5.609s, for: 3.571s}
  - {do: cross-traffic, group: tier4, share: 0.28, direction: down, rate: 79.298Mbit, at: 3.581s, every: 5.138s, for: 2.568s}
  - {do: cross-traffic, group: tier4, share: 0.33, direction: up, rate: 2.318Mbit, at: 1.868s, every: 5.666s, for: 4.481s}
  - {do: churn, count: 4, every: 1m0.134s}
network:
  loss: 0.0023
  loss_burst: 1.0
  queue: 36ms
  regions:
    - {name: site0, share: 0.57, bottleneck: 8.774Mbit, rtt_ms: [10, 25]}
    - {name: site1, share: 0.43, rtt_ms: [25, 14]}
