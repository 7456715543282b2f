about: The nodes of far-streams-large, with smaller and quicker blocks. The chain needs about eight streams at once.
warmup: 30s
blocks: 380
chain:
  interval: 130ms
  eras: [{blocks: 1, bytes: 200000}]
  eras_in_warmup: true
nodes:
  - {role: sequencer, region: a, cores: 8, links: [{down: 605Mbit}]}
  - {name: tcp, count: 5, nat: 1, blocked_udp: 1, region: d, cores: 8, links: [{down: 347Mbit, queue: 107ms}]}
  - {name: wide, count: 24, nat: 0.2, cores: 8, links: [{down: 347Mbit, queue: 107ms}]}
network:
  loss: 0.016
  loss_burst: 1
  regions:
    - {name: a, share: 0.4, rtt_ms: [10, 60, 100, 60]}
    - {name: b, share: 0.3, rtt_ms: [10, 50, 90]}
    - {name: c, share: 0.3, rtt_ms: [10, 130]}
    - {name: d, share: 0.001, rtt_ms: [3]}
