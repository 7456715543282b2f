about: A newcomer fetches the state from a checkpoint, and its fastest peers leave a key out of every chunk.
warmup: 8s
blocks: 25
storage: real
nodes:
  - {name: honest, count: 2, bootstraps: 1, links: [{down: 50Mbit}]}
  - {name: liars, role: hostile, count: 4, bootstraps: 2, links: [{down: 1Gbit}], attack: {behaviours: [fill-slots, omit-keys]}}
  - {name: newcomer, offline: true, data: none, checkpoint: 1400, links: [{down: 100Mbit}]}
chain:
  history: [{blocks: 1500, kind: history}]
  eras: [{kind: history}]
  finality_lag: 50
queries: {per_second: 50}
events:
  - {do: start, at: 0s, group: newcomer}
limits:
  - {metric: time_to_tip_s.max, max: 30, group: newcomer}
