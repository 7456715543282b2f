about: Quiet runs of small blocks, each followed by full ones. The warm-up is quiet too.
blocks: 90
nodes: [{count: 3999}]
chain:
  eras: [{blocks: 20, bytes: 2KB}, {blocks: 10, kind: full}]
limits:
  - {metric: tip_lag_ms.p99, max: 200, blocks: small}
  - {metric: tip_lag_ms.p99, max: 520, blocks: first-full}
