about: >
  An hour of a fast chain with pruning, churn and reorgs, on real processes. The state keeps its size, so memory,
  descriptors, disk and lag should level off; the report shows them for each tenth of the run.
warmup: 20s
blocks: 18000
settle: 20s
nodes:
  - {name: lasting, count: 7, bootstraps: 3, history: 1000, no_slice: true}
  - {name: churning, count: 8, nat: 0.25, history: 1000, no_slice: true}
  - {name: sequencer, role: sequencer, region: us-east, links: [{down: 1Gbit}], history: 1000, no_slice: true}
chain:
  interval: 200ms
  history: [{blocks: 100, bytes: 256KiB}]
  eras: [{bytes: 96KiB, writes: 100}]
  overwrites: 0.8
  deletes: 0.1
  finality_lag: 300
queries: {per_second: 20, subscribers: 2}
events:
  - {do: kill, at: 15s, every: 31s, for: 5s, group: churning, count: 1}
  - {do: reorg, at: 20100ms, every: 47s, depth: 10}
limits:
  - {metric: tip_lag_ms.p50, max: 20, calm_times: 1.2, from: 50m}
