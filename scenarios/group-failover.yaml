about: >
  Five signers at the peak. Every six seconds the leader's machine loses power or freezes, at a later moment of
  a block each time, and a second after that its successor's does. Their nodes' uplinks are thinner than their own,
  so a block is often committed while it is half sent.
warmup: 6s
blocks: 360
settle: 2s
network:
  links: [{share: 0.25, down: 1Gbit}, {share: 0.45, down: 500Mbit}, {share: 0.3, down: 300Mbit, up: 100Mbit}]
chain: {interval: 100ms, finality_lag: 18000, late_share: 0.75}
nodes:
  - {name: rest, count: 45, nat: 0.3, cores: 8}
  - {name: first, role: sequencer, signer: true, region: us-east, cores: 8, links: [{down: 1Gbit, up: 200Mbit}]}
  - {name: far, count: 2, signer: true, region: eu, cores: 8, links: [{down: 1Gbit, up: 200Mbit}]}
  - {name: near, count: 2, signer: true, region: us-east, cores: 8, links: [{down: 1Gbit, up: 200Mbit}]}
queries: {per_second: 1}
events:
  - {do: power-cut, leader: true, at: 1035ms, every: 12020ms, for: 2500ms}
  - {do: power-cut, leader: true, at: 2035ms, every: 12020ms, for: 2500ms}
  - {do: pause, leader: true, at: 7045ms, every: 12020ms, for: 2500ms}
  - {do: pause, leader: true, at: 8045ms, every: 12020ms, for: 2500ms}
limits:
  - {metric: tip_lag_ms.max, max: 2500}
