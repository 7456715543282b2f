about: herd-outage for many hosts, which cannot agree on a point of progress, so the reorg has a time.
warmup: 40s
nodes:
  - {name: bystanders, count: 799}
  - {name: herd, count: 200, offline: true, behind: 125}
chain:
  history: [{blocks: 125, kind: full}] # and 25 more are signed before they return
events:
  - {do: start, at: 10s, group: herd}
  - {do: reorg, at: 19s, depth: 20} # half of the herd is then about half-way
limits:
  - {metric: time_to_tip_s.max, max: 15, link_times: 1.5, group: herd}
  - {metric: tip_lag_ms.p99, max: 1000, group: bystanders, event: reorg, from: -2s, to: 10s, outside: true}
  - {metric: reorg_recovery_s, max: 10, group: bystanders}
