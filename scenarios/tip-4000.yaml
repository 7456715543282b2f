about: 4,000 nodes on the reference network follow full blocks.
nodes: [{count: 3999}]
limits:
  - {metric: tip_lag_ms.p99, max: 370}
  - {metric: copies.mean, max: 1.25}
  - {metric: tip_lag_ms.worst_node_p99, max: 500}
  - {metric: sequencer_upload_copies, max: 8}
