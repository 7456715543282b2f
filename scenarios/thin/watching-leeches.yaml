about: The liars of leeches also watch every peer, and take up every invitation.
warmup: 30s
blocks: 164
chain:
  interval: 673ms
  clump: {blocks: 4, gap: 121ms}
  eras: [{blocks: 1, bytes: 43500}]
nodes:
  - {role: sequencer, region: a, links: [{down: 4Mbit, queue: 330ms}]}
  - {name: thin, count: 39, nat: 0.57, links: [{down: 8.1Mbit, up: 1.39Mbit, queue: 870ms}]}
  - {name: sybils, role: hostile, count: 15, links: [{down: 1Gbit}], attack: {behaviours: [fill-slots, false-capacity, announce-withhold, leech, watch]}}
network:
  loss: 0.015
  loss_burst: 3.4
  regions:
    - {name: a, share: 0.3, rtt_ms: [10, 60, 100, 140]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.2, rtt_ms: [10, 70]}
    - {name: d, share: 0.2, rtt_ms: [10]}
