about: As catch-up-over-a-long-narrow-path, with 24 Sybils that leech, drip and change identity. They surround the node.
warmup: 10s
blocks: 66
settle: 4s
network:
  regions:
    - {name: warsaw, share: 1, rtt_ms: [10, 190]}
    - {name: lima, share: 1, rtt_ms: [14]}
  jitter: 4ms
  queue: 40ms
chain:
  interval: 1500ms
  history: [{blocks: 80, bytes: 400KiB, writes: 200}]
  eras: [{bytes: 400KiB, writes: 200}]
nodes:
  - {name: signer, role: sequencer, region: warsaw, subnets: own}
  - {name: core, count: 5, bootstraps: 2, region: warsaw, subnets: own, links: [{down: 200Mbit}]}
  - {name: lifeline, region: warsaw, subnets: own, links: [{down: 120Mbit}]}
  - {name: returner, region: lima, subnets: own, offline: true, behind: 50, bootstrap_from: {lifeline: 1}, links: [{down: 150Mbit, up: 30Mbit}]}
  - name: sybils
    role: hostile
    count: 24
    subnets: own
    region: lima
    links: [{down: 1Gbit}]
    attack: {behaviours: [fill-slots, leech, drip, rotate-identity], rate: 16kbit, victims: {group: returner}}
events:
  - {do: partition, at: 0s, group: returner, others: {group: core}}
  - {do: partition, at: 0s, group: returner, others: {group: signer}}
  - {do: path, at: 0s, group: returner, others: {group: lifeline}, rate: 12Mbit}
  - {name: back, do: start, at: 1s, group: returner}
limits:
  - {metric: time_to_tip_s.max, group: returner, max: 50}
