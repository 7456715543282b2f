about: A quarter of 1,000 nodes cap all their upload at the chain's rate. The limit on p99 is a tenth above that with no cap.
nodes:
  - {name: capped, count: 250, upload_limit: 4.194Mbit}
  - {name: free, count: 749}
limits:
  - {metric: upload_limit_use, max: 1}
  - {metric: tip_lag_ms.p99, max: 370}
  - {metric: copies.mean, max: 1.25}
