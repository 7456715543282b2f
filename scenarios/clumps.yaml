about: Three full blocks come 300 ms apart, every 6 s.
nodes: [{count: 299}]
chain:
  clump: {blocks: 3, gap: 300ms}
limits:
  - {metric: tip_lag_ms.p99, max: 450}
  - {metric: copies.mean, max: 1.3}
