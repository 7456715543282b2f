about: The reference network, but the sequencer's node has only 100 Mbit/s.
nodes:
  - {count: 999}
  - {role: sequencer, region: us-east, links: [{down: 100Mbit}]}
limits:
  - {metric: tip_lag_ms.p99, max: 500}
  - {metric: copies.mean, max: 1.3}
