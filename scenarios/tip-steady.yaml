about: Nothing decays. The last 100 of 1,000 blocks meet the limits of tip-4000.
blocks: 1000
nodes: [{count: 999}]
limits:
  - {metric: tip_lag_ms.p99, max: 370, from: 1800s}
  - {metric: copies.mean, max: 1.25, from: 1800s}
  - {metric: tip_lag_ms.worst_node_p99, max: 500, from: 1800s}
  - {metric: sequencer_upload_copies, max: 8, from: 1800s}
