about: A node returns 20 blocks behind. Its link has 1.67 times the chain's rate, and its one path has 20 ms of jitter.
warmup: 4s
blocks: 200
settle: 2s
network: {jitter: 20ms}
chain: {history: [{blocks: 25, kind: full}]}
nodes:
  - {role: sequencer, bootstraps: 1, region: us-east}
  - {name: victim, region: eu, offline: true, behind: 20, links: [{down: 7Mbit}]}
events:
  - {do: start, at: 0s, group: victim}
