about: As tip-home, with streamed blocks.
chain: {stream: true}
nodes:
  - {name: hosted, count: 1999}
  - {name: home, count: 2000, nat: 1, links: [{down: 50Mbit, up: 15Mbit, jitter: 5ms, loss: 0.005}]}
queries: {per_second: 50}
events:
  - {do: churn, at: -30s, every: 1m, share: 0.02}
limits:
  - {metric: tip_lag_ms.p99, max: 300}
  - {metric: answered_share, min: 0.999}
