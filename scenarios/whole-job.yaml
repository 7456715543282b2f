about: >
  All at once, on one machine of 32 cores: five real signers, 1 GB of state, one cold node, and the peak, in which the leader
  loses power, its successor freezes a second later, the key rotates, and 20 blocks are unwound.
  Run it with bench/whole-job.sh, which gives the cold node the disk to itself. The others' files are in memory, so they add 2 ms to each fsync.
warmup: 40s
blocks: 800
settle: 10s
network:
  links: [{share: 0.25, down: 1Gbit}, {share: 0.45, down: 500Mbit}, {share: 0.3, down: 300Mbit, up: 100Mbit}]
chain:
  interval: 100ms
  finality_lag: 18000
  history: [{blocks: 30000, kind: history}]
  eras:
    - {blocks: 100, bytes: 128KiB, writes: 500}
    - {blocks: 700, kind: full}
nodes:
  - {name: warm, count: 2, cores: 8, fsync: 2ms}
  - {name: cold, cores: 8, memory: 873MB, state_memory: 53MB, region: eu, links: [{down: 300Mbit, up: 100Mbit}]} # a 19th of the state, and 820 MB
  - {name: first, role: sequencer, signer: true, region: us-east, cores: 8, fsync: 2ms, links: [{down: 1Gbit}]}
  - {name: others, count: 4, signer: true, region: us-east, cores: 8, fsync: 2ms, links: [{down: 1Gbit}]}
queries: {per_second: 50}
events:
  - {name: failover, do: power-cut, leader: true, at: 30050ms, for: 10s}
  - {do: pause, leader: true, at: 31050ms, for: 5s}
  - {do: rotate, at: 50s}
  - {do: reorg, at: 65s, depth: 20}
limits:
  - {metric: tip_lag_ms.p99, max: 160, to: 9s}
  - {metric: tip_lag_ms.p99, max: 300, from: 13s, to: 29s}
  - {metric: tip_lag_ms.p99, max: 300, from: 13s, to: 29s, group: cold}
  - {metric: tip_lag_ms.max, max: 2500, group: warm}
  - {metric: tip_lag_ms.max, max: 2500, group: cold}
  - {metric: tip_lag_ms.p99, max: 400, from: 37s, to: 62s, group: warm}
  - {metric: tip_lag_ms.p99, max: 400, from: 37s, to: 62s, group: cold}
  - {metric: tip_lag_ms.p99, max: 400, from: 68s}
  - {metric: answered_share, min: 0.999, group: warm}
  - {metric: answered_share, min: 0.999, group: cold}
