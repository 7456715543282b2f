about: A new node with a checkpoint fetches a state of about 2 MB over 120 kbit/s, which is five times the chain's rate.
warmup: 5s
blocks: 400
settle: 2s
storage: real
chain:
  interval: 1s
  finality_lag: 10
  history: [{blocks: 100, bytes: 27000, writes: 200}]
  eras: [{bytes: 3000, writes: 1}]
nodes:
  - {role: sequencer, bootstraps: 1, region: eu}
  - {name: peer, region: eu}
  - {name: victim, region: eu, offline: true, data: none, checkpoint: 50, links: [{down: 120kbit, up: 120kbit}]}
events:
  - {do: start, at: 0s, group: victim}
