about: A pruning node with little memory replays in spilled windows, and loses power three times.
warmup: 10s
blocks: 120
network:
  regions: [{name: anywhere, share: 1, rtt_ms: [90]}]
  loss: 0
nodes:
  - {name: archives, count: 4, bootstraps: 3, history: all, links: [{down: 1Gbit}]}
  - {name: sequencer, role: sequencer, history: 1000, no_slice: true}
  - {name: newcomer, offline: true, data: none, history: 1000, cores: 4, memory: 400MB, links: [{down: 1Gbit}]}
chain:
  history: [{blocks: 60000, kind: history}]
  eras: [{kind: history}]
events:
  - {do: start, at: 0s, group: newcomer}
  - {do: power-cut, at: 45s, group: newcomer, for: 1s}
  - {do: power-cut, at: 62s, group: newcomer, for: 1s}
  - {do: power-cut, at: 81s, group: newcomer, for: 1s}
