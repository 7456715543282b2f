about: World 770001 in small. Nodes without UDP have wide links, but few near peers, and lossy paths to the others. Runs of large blocks have two and a half times the chain's mean rate.
warmup: 30s
blocks: 284
chain:
  interval: 212ms
  eras_in_warmup: true
  eras: [{blocks: 10, bytes: 637006}, {blocks: 10, bytes: 458404}, {blocks: 30, bytes: 159951}, {blocks: 43, bytes: 2296}, {blocks: 16, bytes: 637006}]
nodes:
  - {role: sequencer, region: a, links: [{down: 37Mbit, queue: 181ms}]}
  - {name: tcp, count: 6, nat: 1, blocked_udp: 1, region: d, links: [{down: 78Mbit, queue: 697ms}]}
  - {name: wide, count: 24, nat: 0.5, links: [{down: 78Mbit, queue: 697ms}]}
network:
  loss: 0.019
  loss_burst: 4.5
  regions:
    - {name: a, share: 0.333, rtt_ms: [10, 60, 100, 180]}
    - {name: b, share: 0.333, rtt_ms: [10, 50, 140]}
    - {name: c, share: 0.333, rtt_ms: [10, 120]}
    - {name: d, share: 0.001, rtt_ms: [10]}
