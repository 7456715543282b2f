about: As stream-4000, with the last 25% of each block learnt only at signing. It is reported, and should be no slower than whole blocks.
chain: {stream: true, late_share: 0.25}
nodes: [{count: 3999}]
limits:
  - {metric: tip_lag_ms.p99, max: 370}
  - {metric: copies.mean, max: 1.35}
