about: 4,000 real nodes start from three bootstrap addresses and follow full blocks for five minutes.
blocks: 150
nodes: [{count: 3999}]
limits:
  - {metric: tip_lag_ms.p99, max: 400}
  - {metric: copies.mean, max: 1.3}
