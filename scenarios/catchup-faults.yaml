about: Newcomers lose power again and again during replay, a snapshot and pruning, on long lossy paths.
warmup: 6s
blocks: 65
network: {regions: [{name: anywhere, share: 1, rtt_ms: [120]}], loss: 0.005, reorder: 0.002}
nodes:
  - {name: archives, count: 2, bootstraps: 2, history: all, links: [{down: 1Gbit}]}
  - {name: replaying, offline: true, data: none, history: 200, links: [{down: 100Mbit}]}
  - {name: importing, offline: true, data: none, checkpoint: 3800, links: [{down: 50Mbit}]}
chain:
  history: [{blocks: 4000, kind: history}]
  eras: [{kind: history}]
  finality_lag: 100
queries: {per_second: 10}
events:
  - {do: start, at: 0s, group: replaying}
  - {do: start, at: 0s, group: importing}
  - {do: power-cut, at: 7s, every: 9s, until: 70s, for: 1s, group: replaying}
  - {do: power-cut, at: 9s, every: 11s, until: 70s, for: 1s, group: importing}
  - {do: pause, at: 20s, for: 6s, group: archives, count: 1}
  - {do: kill, at: 38s, for: 3s, group: archives, count: 1}
  - {do: reorg, at: 31s, every: 30s, until: 100s, depth: 12}
