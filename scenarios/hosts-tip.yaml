about: 1,000 real nodes on many hosts follow full blocks. Its p99 must also be a fifth of that with --relay gossipsub.
warmup: 40s
nodes: [{count: 999}]
limits:
  - {metric: tip_lag_ms.p99, max: 800}
  - {metric: copies.mean, max: 1.35}
