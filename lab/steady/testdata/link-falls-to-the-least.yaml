about: Three nodes' downlinks fall to 1.6 times the chain's rate, so that they must leave the relay.
warmup: 20s
blocks: 40
settle: 2s
chain: {eras: [{bytes: 250KB, writes: 10}]}
nodes:
  - {name: wide, count: 8, bootstraps: 3, links: [{down: 100Mbit}]}
  - {name: victim, count: 3, links: [{down: 100Mbit}]}
events:
  - {do: link, at: 25s, group: victim, rate: 1600kbit, direction: down}
