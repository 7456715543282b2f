about: World 770071 in small. Most of the downlinks have one and a half times the rate of a chain of large blocks, too little for the relay, and their suppliers' uplinks are thin.
warmup: 30s
blocks: 183
chain:
  interval: 329ms
  clump: {blocks: 5, gap: 95ms}
  eras_in_warmup: true
  eras: [{blocks: 1, bytes: 261079}]
nodes:
  - {role: sequencer, region: a, links: [{down: 483Mbit, queue: 16ms}]}
  - {name: wide, count: 3, nat: 0.27, links: [{down: 87Mbit, queue: 76ms}]}
  - {name: middle, count: 14, nat: 0.27, links: [{down: 21Mbit, queue: 207ms}]}
  - {name: thin, count: 30, nat: 0.27, links: [{down: 9.55Mbit, up: 3.88Mbit, queue: 267ms}]}
network:
  loss: 0.0018
  regions:
    - {name: a, share: 0.25, rtt_ms: [10, 150, 300, 400]}
    - {name: b, share: 0.25, rtt_ms: [10, 200, 350]}
    - {name: c, share: 0.25, rtt_ms: [10, 250]}
    - {name: d, share: 0.25, rtt_ms: [10]}
