about: Blocks just too large to travel whole, behind a publisher with 1.5 times their rate. Their chunks take nearly twice that rate.
warmup: 20s
blocks: 1400
settle: 1s
chain:
  interval: 100ms
  eras_in_warmup: true
  eras: [{bytes: 17500}]
nodes:
  - {name: publisher, role: sequencer, links: [{down: 50Mbit, up: 2.15Mbit, queue: 100ms}]}
  - {name: rest, count: 12, links: [{down: 50Mbit, queue: 100ms}]}
