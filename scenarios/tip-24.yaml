about: A network so small that everyone has dialled the sequencer's node before it could choose peers of its own.
nodes: [{count: 23}]
limits:
  - {metric: tip_lag_ms.p99, max: 500}
