about: herd-outage at a size for real processes, with 10 of 48 nodes returning.
warmup: 40s
blocks: 45
nodes:
  - {name: bystanders, count: 37}
  - {name: herd, count: 10, offline: true, behind: 125}
chain:
  history: [{blocks: 125, kind: full}] # and 25 more are signed before they return
events:
  - {do: start, at: 10s, group: herd}
  - {do: reorg, at: 10s, progress: 0.5, of: herd, depth: 20}
limits:
  - {metric: time_to_tip_s.max, max: 15, link_times: 1.5, group: herd}
  - {metric: tip_lag_ms.p99, max: 1000, group: bystanders, event: reorg, from: -2s, to: 10s, outside: true}
  - {metric: reorg_recovery_s, max: 10, group: bystanders}
