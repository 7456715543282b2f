about: A reorg of 20 full blocks, on machines of which one in three has a fifth of the speed. Without it, no node is a second late.
warmup: 40s
blocks: 45
settle: 4s
machines: {count: 9, cores: 4, slowness: [1, 1, 5]}
nodes: [{name: honest, count: 35, nat: 0.5}]
events: [{do: reorg, at: 14s, after_signing: 1060ms, depth: 20}]
limits: [{metric: reorg_recovery_s, max: 10}]
