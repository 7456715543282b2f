about: Most of the publisher's peers are behind one link, which carries half of the chain. Three nodes beside it do not cross that link.
warmup: 20s
blocks: 50
settle: 1s
nodes:
  - {name: publisher, role: sequencer, region: here, links: [{down: 1Gbit}]}
  - {name: near, count: 3, region: here, links: [{down: 50Mbit, queue: 100ms}]}
  - {name: far, count: 13, region: there, links: [{down: 50Mbit, queue: 100ms}]}
network:
  queue: 500ms
  regions:
    - {name: here, share: 0.2, rtt_ms: [1, 80]}
    - {name: there, share: 0.8, bottleneck: 2Mbit, rtt_ms: [1]}
