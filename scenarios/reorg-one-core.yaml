about: A 20-block reorg among nodes of one core each, where validating takes about as long as downloading.
warmup: 30s
blocks: 14
settle: 2s
nodes:
  - {name: bystanders, count: 23, cores: 1, memory: 1.5GB}
events:
  - {do: reorg, at: 13s, depth: 20}
limits:
  - {metric: reorg_recovery_s, max: 10, group: bystanders}
