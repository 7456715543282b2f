about: Nodes with old data and a fresh checkpoint come back to peers that have all pruned what they lack.
storage: real
warmup: 6s
blocks: 45
chain:
  finality_lag: 8
  history: [{blocks: 300, bytes: 2KB}]
  eras: [{bytes: 2KB}]
nodes:
  - {role: sequencer, history: 10}
  - {name: pruned, count: 4, history: 10, bootstraps: 1}
  - {name: returning, count: 2, history: all, offline: true, behind: 200, checkpoint: 290}
events:
  - {do: start, at: 0s, group: returning}
limits:
  - {metric: time_to_tip_s.max, max: 45, group: returning}
