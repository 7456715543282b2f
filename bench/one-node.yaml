about: A few nodes follow full blocks on 3 GB of state, for one-node.sh to watch one of them.
warmup: 20s
network:
  regions: [{name: anywhere, share: 1, rtt_ms: [20]}]
nodes:
  - {name: full, count: 3, bootstraps: 3, links: [{down: 100Mbit}]}
chain:
  history: [{blocks: 90000, kind: history}]
