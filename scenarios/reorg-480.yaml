about: A reorg of 20 full blocks among 480 nodes. Its chunks alone take 3.9 s on a link of 50 Mbit/s.
warmup: 40s
blocks: 6
settle: 4s
nodes: [{count: 479, nat: 0.5}]
events:
  - {do: reorg, at: 2s, after_signing: 1060ms, depth: 20}
limits:
  - {metric: reorg_recovery_s, max: 5}
