about: herd-history at a size for real processes, with 10 of 48 nodes needing 3,000 blocks.
warmup: 40s
blocks: 70
nodes:
  - {name: archives, count: 3, history: all, links: [{down: 1Gbit}]}
  - {name: sequencer, role: sequencer, history: 1000, no_slice: true}
  - {name: bystanders, count: 34, history: 1000, no_slice: true}
  - {name: herd, count: 10, offline: true, data: none}
chain:
  history: [{blocks: 3000, kind: history}]
events:
  - {do: start, at: 10s, group: herd}
  - {do: reorg, at: 10s, progress: 0.5, of: herd, depth: 20}
limits:
  - {metric: archive_egress_copies, max: 10}
  - {metric: time_to_tip_s.max, max: 30, link_times: 2, slowest_link: true, group: herd}
  - {metric: tip_lag_ms.p99, max: 1000, group: bystanders, event: reorg, from: -2s, to: 10s, outside: true}
  - {metric: reorg_recovery_s, max: 10, group: bystanders}
