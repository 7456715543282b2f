about: A new node with a checkpoint has fsyncs of 8 s. A block comes every 100 ms, and each is certified.
warmup: 5s
blocks: 3000
settle: 2s
storage: real
chain:
  interval: 100ms
  finality_lag: 10
  history: [{blocks: 100, bytes: 1000, writes: 4}]
  eras: [{kind: empty}]
nodes:
  - {role: sequencer, bootstraps: 1, region: eu}
  - {name: victim, region: eu, offline: true, data: none, checkpoint: 50, fsync: 8s}
events:
  - {do: start, at: 0s, group: victim}
