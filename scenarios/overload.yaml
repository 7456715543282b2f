about: For a minute, a quarter of the links carry only half of the chain.
blocks: 120
nodes:
  - {name: others, count: 224, bootstraps: 3}
  - {name: slow, count: 75}
events:
  - {name: overload, do: link, at: 120s, for: 1m, group: slow, rate: 2.097Mbit}
limits:
  - {metric: tip_lag_ms.p99, max: 0, calm_times: 1.2, group: others, event: overload, to: 1m}
  - {metric: tip_lag_ms.p99, max: 0, calm_times: 1.2, group: others, event: overload}
  - {metric: link_use.mean, min: 0.8, group: slow, event: overload, to: 1m}
  - {metric: recovery_s, max: 10, link_times: 2, spare_link: true, group: slow, event: overload, from: 1m}
