about: A reorg of 20 full blocks among 13 nodes that all have 100 Mbit/s, as the publisher does.
warmup: 44s
blocks: 5
settle: 2s
network: {links: [{share: 1, down: 100Mbit}], loss: 0, regions: [{name: a, share: 1, rtt_ms: [30]}]}
nodes: [{role: sequencer, region: a, links: [{down: 100Mbit}]}, {name: honest, count: 12}]
events:
  - {do: reorg, at: 2s, after_signing: 1060ms, depth: 20}
limits:
  - {metric: reorg_recovery_s, max: 2.6}
