about: A node without UDP, on a downlink of ten times the chain's rate, needs one large block while small ones keep coming.
warmup: 10s
blocks: 200
chain:
  interval: 2s
  eras: [{blocks: 5, bytes: 200}, {blocks: 1, bytes: 330000}, {blocks: 1000, bytes: 200}]
nodes:
  - {role: sequencer, links: [{down: 100Mbit}]}
  - {name: tcp, count: 1, blocked_udp: 1, links: [{down: 24kbit, up: 1Mbit}]}
