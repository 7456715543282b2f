about: A quiet chain's publisher has 1 Mbit/s, and signs one full block, which needs 8.5 s to leave it.
warmup: 20s
blocks: 90
chain:
  interval: 1s
  eras_in_warmup: true
  eras: [{blocks: 30, bytes: 2000}, {blocks: 1, bytes: 1000000}, {blocks: 200, bytes: 2000}]
nodes:
  - {role: sequencer, links: [{down: 1Mbit, queue: 50ms}]}
  - {name: rest, count: 12, links: [{down: 50Mbit, up: 20Mbit, queue: 50ms}]}
