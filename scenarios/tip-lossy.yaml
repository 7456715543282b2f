about: Ten times the reference network's loss.
nodes: [{count: 3999}]
network: {loss: 0.01}
limits:
  - {metric: tip_lag_ms.p99, max: 400}
