about: A node has one honest peer. Most of the far peers which that one has dialled are liars, who report a queue.
warmup: 60s
blocks: 60
network:
  regions:
    - {name: here, share: 1, rtt_ms: [10, 100, 100]}
    - {name: there, share: 1, rtt_ms: [10, 100]}
    - {name: afar, share: 1, rtt_ms: [10]}
  loss: 0.001
nodes:
  - {name: sequencer, role: sequencer, region: there, links: [{down: 1Gbit}]}
  - {name: friend, count: 3, bootstraps: 3, region: there, links: [{down: 100Mbit}]}
  - {name: victim, region: here, nat: 1, links: [{down: 100Mbit}]}
  - name: liars
    role: hostile
    count: 12
    region: afar
    links: [{down: 1Gbit}]
    attack:
      behaviours: [poison-addresses, feign-queue]
chain:
  eras: [{bytes: 512KiB, writes: 800}]
queries: {per_second: 5}
events:
  - {do: partition, at: -60s, group: victim, others: {group: liars}}
limits:
  - {metric: answered_share, min: 0.99, group: victim}
  - {metric: tip_lag_ms.max, max: 6000, group: victim}
