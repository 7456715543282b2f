about: At the peak of the fast chain, a third of 100 nodes are killed together, and start again two seconds later.
warmup: 20s
blocks: 140
settle: 3s
network:
  links: [{share: 0.25, down: 1Gbit}, {share: 0.45, down: 500Mbit}, {share: 0.3, down: 300Mbit, up: 100Mbit}]
chain:
  interval: 100ms
  finality_lag: 18000
  eras:
    - {blocks: 10, bytes: 128KiB, writes: 500}
    - {blocks: 300, kind: full}
nodes:
  - {name: staying, count: 66, nat: 0.3, cores: 8}
  - {name: restarting, count: 33, nat: 0.3, cores: 8}
events:
  - {do: kill, group: restarting, at: 7s, for: 2s}
limits:
  - {metric: tip_lag_ms.max, max: 1000, from: 6s, group: staying}
  - {metric: tip_lag_ms.max, max: 1000, from: 6s, group: restarting}
