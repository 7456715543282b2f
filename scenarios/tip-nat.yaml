about: 85% of the nodes are behind NAT, so the few others have fewer inbound slots than are wanted.
nodes: [{count: 999, nat: 0.85}]
limits:
  - {metric: tip_lag_ms.p99, max: 1000}
