about: 200 nodes return at once, 150 full blocks behind, and a 20-block reorg lands half-way.
nodes:
  - {name: bystanders, count: 799}
  - {name: herd, count: 200, offline: true, behind: 115}
chain:
  history: [{blocks: 115, kind: full}] # and 35 more are signed before they return
events:
  - {do: start, at: 10s, group: herd}
  - {do: reorg, at: 10s, progress: 0.5, of: herd, depth: 20}
limits:
  - {metric: time_to_tip_s.max, max: 15, link_times: 1.5, group: herd}
  - {metric: tip_lag_ms.p99, max: 1000, group: bystanders, event: reorg, from: -2s, to: 10s, outside: true}
  - {metric: reorg_recovery_s, max: 10, group: bystanders}
