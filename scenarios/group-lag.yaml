about: >
  Three signers at the peak, under a leader that has a member nearby. For a far leader move `second` to eu,
  and for no group take out each `signer`.
warmup: 20s
blocks: 150
settle: 2s
network:
  links: [{share: 0.25, down: 1Gbit}, {share: 0.45, down: 500Mbit}, {share: 0.3, down: 300Mbit, up: 100Mbit}]
chain: {interval: 100ms, finality_lag: 18000}
nodes:
  - {name: rest, count: 97, nat: 0.3, cores: 8}
  - {name: first, role: sequencer, signer: true, region: us-east, cores: 8, links: [{down: 1Gbit}]}
  - {name: second, signer: true, region: us-east, cores: 8, links: [{down: 1Gbit}]}
  - {name: third, signer: true, region: eu, cores: 8, links: [{down: 1Gbit}]}
limits:
  - {metric: tip_lag_ms.p99, max: 300, from: 5s}
