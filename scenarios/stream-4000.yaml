about: 4,000 nodes on the reference network follow full blocks that are streamed, the last 5% only at signing.
chain: {stream: true}
nodes: [{count: 3999}]
limits:
  - {metric: tip_lag_ms.p99, max: 180}
  - {metric: copies.mean, max: 1.35}
