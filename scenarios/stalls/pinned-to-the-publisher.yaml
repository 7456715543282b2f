about: A node can reach only the publisher, which has three times the chain's rate and five other peers.
warmup: 20s
blocks: 140
settle: 1s
chain:
  interval: 1s
  eras_in_warmup: true
  eras: [{bytes: 200000}]
nodes:
  - {name: publisher, role: sequencer, bootstraps: 1, links: [{down: 50Mbit, up: 4.8Mbit, queue: 100ms}]}
  - {name: rest, count: 5, links: [{down: 50Mbit, queue: 100ms}]}
  - {name: leaf, count: 1, nat: 1, links: [{down: 50Mbit, queue: 100ms}]}
events:
  - {do: partition, at: -20s, group: leaf, others: {group: rest}}
