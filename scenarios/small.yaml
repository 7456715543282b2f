about: >
  History blocks, which are the chain's everyday load. They come in runs of 16, of about 38 KB or, one time in five,
  228 KB. So the seed decides their mean: one with no busy run is the hardest on copies, and one with many on lag.
nodes: [{count: 299}]
chain:
  eras: [{kind: history}]
limits:
  - {metric: tip_lag_ms.p99, max: 200}
  - {metric: copies.mean, max: 1.45}
