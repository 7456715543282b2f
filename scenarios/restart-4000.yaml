about: >
  One node of 4,000 restarts, and later all but the sequencer's do at once. Each must prove that it has
  caught up, so all their nonces have to reach the signer.
warmup: 20s
blocks: 11
nodes: [{name: one}, {name: herd, count: 3998, bootstraps: 3}]
chain:
  eras: [{bytes: 8KB}]
events:
  - {name: alone, do: kill, at: 1s, for: 3100ms, group: one}
  - {name: together, do: kill, at: 9s, for: 3100ms, group: herd}
limits:
  - {metric: time_to_tip_s.max, max: 5, group: one}
  - {metric: time_to_tip_s.max, max: 10, group: herd}
