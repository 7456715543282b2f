about: Seven nodes have uplinks of three times the chain's rate, and some have no UDP. They are killed or lose power in turn.
warmup: 15s
blocks: 160
settle: 15s
chain: {interval: 500ms, eras: [{bytes: 24KiB, writes: 20}]}
queries: {per_second: 10}
nodes:
  - {role: sequencer, links: [{down: 20Mbit, up: 2Mbit}]}
  - {name: thin, count: 7, bootstraps: 3, blocked_udp: 0.2, links: [{down: 20Mbit, up: 1200kbit, queue: 200ms}]}
network: {loss: 0.008}
events:
  - {do: kill, at: 5s, every: 20s, until: 66s, for: 5s, group: thin, count: 2}
  - {do: power-cut, at: 15s, every: 20s, until: 56s, for: 5s, group: thin, count: 1}
