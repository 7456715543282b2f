about: For a minute the publisher's uplink carries 0.7 of the chain, and otherwise 1.9 times it. A few nodes can never keep up.
warmup: 20s
blocks: 140
settle: 1s
nodes:
  - {name: publisher, role: sequencer, links: [{down: 50Mbit, up: 8Mbit, queue: 100ms}]}
  - {name: rest, count: 30, links: [{down: 50Mbit, up: 20Mbit, queue: 100ms}]}
  - {name: slow, count: 6, links: [{down: 1500kbit, queue: 100ms}]}
events:
  - {do: link, at: 20s, for: 60s, group: publisher, rate: 3Mbit, direction: up}
