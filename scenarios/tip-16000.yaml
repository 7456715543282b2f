about: Four times the expected number of nodes.
nodes: [{count: 15999}]
limits:
  - {metric: tip_lag_ms.p99, max: 400}
  - {metric: copies.mean, max: 1.3}
