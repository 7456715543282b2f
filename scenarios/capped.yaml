about: A quarter of 300 nodes cap all their upload at the chain's rate. The limit on p99 is a tenth above that with no cap.
nodes:
  - {name: capped, count: 75, upload_limit: 4.194Mbit}
  - {name: free, count: 224}
limits:
  - {metric: upload_limit_use, max: 1}
  - {metric: tip_lag_ms.p99, max: 363}
  - {metric: copies.mean, max: 1.25}
