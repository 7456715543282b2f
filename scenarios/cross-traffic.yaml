about: Every 4 s a new fifth of the nodes loses 35 Mbit/s, each way.
nodes: [{count: 299}]
events:
  - {do: cross-traffic, at: 0s, every: 4s, for: 4s, share: 0.2, rate: 35Mbit}
limits:
  - {metric: tip_lag_ms.p99, max: 900}
  - {metric: sequencer_upload_copies, max: 8}
