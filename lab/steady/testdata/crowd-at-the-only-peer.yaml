about: A node's only honest peer has an uplink of five times the chain's rate. Twenty liars keep their identities, and ask that peer for every block in every way.
warmup: 10s
blocks: 60
settle: 2s
chain: {eras: [{bytes: 50KB, writes: 10}]}
nodes:
  - {name: sequencer, role: sequencer, bootstrap_from: {friend: 1}}
  - {name: friend, bootstraps: 1, links: [{down: 100Mbit, up: 1Mbit}]}
  - {name: victim, offline: true, subnets: own, links: [{down: 100Mbit}]}
  - {name: liars, role: hostile, count: 20, subnets: own, attack: {behaviours: [withhold, leech, starve]}}
events:
  - {do: reach, at: -10s, group: sequencer, others: {group: friend}}
  - {do: start, at: 0s, group: victim}
