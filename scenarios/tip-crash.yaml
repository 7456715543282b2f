about: The busiest tenth of the relays lose power while a block is on its way.
nodes: [{count: 3999}]
events:
  - {name: crash, do: power-cut, at: 60s, after_signing: 100ms, share: 0.1, busiest: true}
limits:
  # The block that was on its way, and the five after it.
  - {metric: tip_lag_ms.p99, max: 600, event: crash, from: -1s, to: 10s}
  - {metric: tip_lag_ms.p99, max: 600, event: crash, to: 10s}
