about: A node on 1 Gbit/s comes back after 50 minutes of the fast chain, whose blocks are only in the slices of ordinary nodes.
warmup: 16s
state_write: 1us # or applying would take three times as long as the link
blocks: 30
nodes:
  - {name: pruned, count: 3998, history: 1000}
  - {name: sequencer, role: sequencer, history: 1000}
  - {name: returning, offline: true, behind: 29900, memory: 1GB, links: [{down: 1000Mbit}]}
chain:
  history: [{blocks: 30000, kind: history, bytes: 128KB, writes: 500}]
  eras: [{kind: empty}]
events:
  - {do: start, at: 0s, group: returning}
limits:
  - {metric: time_to_tip_s.max, max: 5, link_times: 1.5, group: returning}
