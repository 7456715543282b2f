about: A block of 256 KiB comes every 200 ms, and ten of the nodes farthest from the sequencer restart.
warmup: 30s
blocks: 300
nodes: [{count: 299}]
chain:
  interval: 200ms
  eras: [{bytes: 256KiB}]
events:
  - {name: restart, do: kill, at: 20s, for: 2s, region: singapore, count: 10}
limits:
  - {metric: tip_lag_ms.p99, max: 230}
  - {metric: copies.mean, max: 1.3}
  - {metric: time_to_tip_s.max, max: 5, event: restart}
