about: A branch of 21 full blocks is relayed faster than a tenth of the links can follow.
warmup: 24s
blocks: 14
settle: 30s
nodes:
  - {name: thin, count: 10, links: [{down: 20Mbit}]}
  - {name: others, count: 85, links: [{down: 100Mbit}]}
events:
  - {do: reorg, at: 3s, depth: 10, length: 21}
limits:
  - {metric: reorg_recovery_s, max: 10, group: others}
  - {metric: reorg_recovery_s, max: 24, group: thin} # twice what the link needs
