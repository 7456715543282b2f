about: Every link but the sequencer's is 10 Mbit/s from the start.
warmup: 0s
blocks: 90
nodes:
  - {name: thin, count: 299, bootstraps: 3, offline: true, links: [{down: 10Mbit}]}
events:
  - {do: start, at: 0s, group: thin}
limits:
  - {metric: time_to_tip_s.max, max: 60, group: thin}
  - {metric: tip_lag_ms.p99, max: 2000, from: 60s}
