about: The same as slow-downlink, on 64 kbit/s and among twenty other nodes.
warmup: 10s
blocks: 200
chain:
  interval: 2s
  eras: [{blocks: 5, bytes: 200}, {blocks: 1, bytes: 330000}, {blocks: 1000, bytes: 200}]
nodes:
  - {role: sequencer, links: [{down: 100Mbit}]}
  - {name: slow, count: 1, links: [{down: 64kbit, up: 1Mbit}]}
  - {count: 20, links: [{down: 100Mbit}]}
