about: >
  Full blocks, reorgs, queries and subscriptions, for many hosts that keep a journal while whole machines are
  cut off, paused or lose power from outside. Lag has no limit here; the promises do.
warmup: 30s
blocks: 60
settle: 40s
nodes: [{count: 999}]
chain: {finality_lag: 20}
queries: {per_second: 50, subscribers: 2}
events:
  - {do: reorg, at: 25s, every: 30s, depth: 3}
