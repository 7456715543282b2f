about: History blocks, which are the chain's everyday load.
nodes: [{count: 299}]
chain:
  eras: [{kind: history}]
limits:
  - {metric: tip_lag_ms.p99, max: 200}
  - {metric: copies.mean, max: 1.45}
