about: A new node replays from genesis in a network with no archive, from the slices that ordinary nodes keep.
warmup: 40s
blocks: 80
nodes:
  - {name: pruned, count: 3998, history: 1000}
  - {name: sequencer, role: sequencer, history: 1000}
  - {name: newcomer, offline: true, data: none, links: [{down: 100Mbit}]}
chain:
  history: [{blocks: 30000, kind: history, bytes: 15KB, writes: 80}]
  eras: [{kind: empty}]
events:
  - {do: start, at: 0s, group: newcomer}
limits:
  - {metric: time_to_tip_s.max, max: 30, link_times: 3, group: newcomer}
