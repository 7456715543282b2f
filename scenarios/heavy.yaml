about: A full block comes every 100 ms, which is 20 times the reference chain, on links of 300 Mbit/s and up.
warmup: 20s
blocks: 300
nodes: [{count: 299}]
network:
  links: [{share: 0.2, down: 1Gbit}, {share: 0.5, down: 500Mbit}, {share: 0.3, down: 300Mbit}]
chain:
  interval: 100ms
limits:
  - {metric: tip_lag_ms.p99, max: 300}
