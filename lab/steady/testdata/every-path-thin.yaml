about: A node has eight peers, each on a path with a quarter of the rate of full blocks. Together they carry twice that rate.
warmup: 20s
blocks: 45
settle: 2s
chain: {eras: [{bytes: 1MiB, writes: 10}]}
nodes:
  - {name: sequencer, role: sequencer}
  - {name: wide, count: 7, bootstraps: 3, links: [{down: 100Mbit}]}
  - {name: victim, links: [{down: 100Mbit}]}
events:
  - {do: path, at: -20s, group: victim, others: {group: wide}, rate: 1050kbit}
  - {do: path, at: -20s, group: victim, others: {group: sequencer}, rate: 1050kbit}
