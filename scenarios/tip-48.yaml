about: As many real processes as one machine can run. Its p99 must also be a fifth of tip-48-stock's.
nodes: [{count: 47}]
limits:
  - {metric: tip_lag_ms.p99, max: 400}
