about: Sybils ask the sequencer's node for the headers of a long branch, and announce them before it does.
warmup: 24s
blocks: 14
settle: 20s
nodes:
  - {name: honest, count: 85}
  - {name: sybils, role: hostile, count: 10, links: [{down: 1Gbit}], attack: {behaviours: [fill-slots, foretell]}}
events:
  - {do: reorg, at: 3s, depth: 10, length: 21}
limits:
  - {metric: reorg_recovery_s, max: 10}
