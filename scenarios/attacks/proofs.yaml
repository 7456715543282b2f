about: 30% of the nodes deliver blocks well, and spoil proofs of freshness in every way. Then half of the honest restart.
warmup: 30s
blocks: 25
nodes:
  - {name: honest, count: 349, nat: 0.5}
  - {name: herd, count: 350, nat: 0.5}
  - {name: droppers, role: hostile, count: 100, links: [{down: 1Gbit}], attack: {behaviours: [fill-slots, poison-addresses, drop-nonces, churn-nonces]}}
  - {name: holders, role: hostile, count: 100, links: [{down: 1Gbit}], attack: {behaviours: [fill-slots, poison-addresses, hold-paths]}}
  - {name: padders, role: hostile, count: 100, links: [{down: 1Gbit}], attack: {behaviours: [fill-slots, poison-addresses, pad-paths]}}
chain:
  eras: [{bytes: 8KB}]
events:
  - {do: kill, at: 5s, for: 3100ms, group: herd}
limits:
  - {metric: time_to_tip_s.max, max: 30}
