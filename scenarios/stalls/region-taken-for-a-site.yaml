about: >
  Packets to and from a far region take 350 ms longer for a moment, so its nodes take themselves for a site behind a full link.
  When the sequencer then moves, they lack stripes, and must soon import more (B3760).
warmup: 12s
blocks: 220
settle: 2s
network:
  links: [{share: 0.25, down: 1Gbit}, {share: 0.45, down: 500Mbit}, {share: 0.3, down: 300Mbit, up: 100Mbit}]
  regions:
    - {name: eu, share: 0.5, rtt_ms: [20, 90, 205]}
    - {name: us-east, share: 0.5, rtt_ms: [20, 115]}
    - {name: sao-paulo, share: 0.000001, rtt_ms: [20]}
chain:
  interval: 100ms
  finality_lag: 18000
  eras:
    - {blocks: 20, bytes: 128KiB, writes: 500}
    - {blocks: 450, kind: full}
nodes:
  - {name: remote, count: 8, region: sao-paulo, nat: 0.3, cores: 8}
  - {name: rest, count: 26, nat: 0.3, cores: 8}
  - {name: primary, role: sequencer, region: us-east, cores: 8, links: [{down: 1Gbit}]}
  - {name: far, region: eu, cores: 8, links: [{down: 1Gbit}]}
events:
  - {do: path, group: remote, others: {region: eu}, rtt: 700ms, at: 7s, for: 1500ms}
  - {do: path, group: remote, others: {region: us-east}, rtt: 700ms, at: 7s, for: 1500ms}
  - {do: power-cut, group: primary, at: 10050ms}
  - {do: halt-sequencer, at: 10050ms, for: 1500ms}
  - {do: move-sequencer, group: far, at: 11500ms}
