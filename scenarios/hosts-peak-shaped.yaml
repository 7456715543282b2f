about: >
  The peak on 16 hosts of eight cores, whose links are shaped from outside, for --bare and --shipped. Every node has 2 GB
  of state, and three are cold, which needs --limit-memory. The leader freezes, so its connections go silent.
warmup: 45s
blocks: 600
settle: 5s
chain:
  interval: 100ms
  finality_lag: 18000
  history: [{blocks: 60000, kind: history}]
  eras:
    - {blocks: 100, bytes: 128KiB, writes: 500}
    - {blocks: 500, kind: full}
nodes:
  - {name: primary, role: sequencer, signer: true, region: us-east, cores: 8, links: [{down: 1Gbit}]}
  - {name: near, signer: true, region: us-east, cores: 8, links: [{down: 1Gbit}]}
  - {name: far, signer: true, region: eu, cores: 8, links: [{down: 1Gbit}]}
  - {name: cold, count: 3, region: eu, cores: 8, memory: 900MB, links: [{down: 500Mbit}]}
  - {name: eu, count: 2, region: eu, cores: 8, links: [{down: 500Mbit}]}
  - {name: us-east, count: 2, region: us-east, cores: 8, links: [{down: 500Mbit}]}
  - {name: us-west, count: 2, region: us-west, cores: 8, links: [{down: 500Mbit}]}
  - {name: tokyo, count: 2, region: tokyo, cores: 8, links: [{down: 500Mbit}]}
  - {name: singapore, region: singapore, cores: 8, links: [{down: 500Mbit}]}
  - {name: sao-paulo, region: sao-paulo, cores: 8, links: [{down: 500Mbit}]}
queries: {per_second: 20}
events:
  - {do: pause, group: primary, at: 32050ms, for: 1m}
limits:
  - {metric: tip_lag_ms.p99, max: 160, to: 9s}
  - {metric: tip_lag_ms.p99, max: 300, from: 13s, to: 31s}
  - {metric: tip_lag_ms.p99, max: 300, from: 13s, to: 31s, group: cold}
  - {metric: tip_lag_ms.max, max: 2500, from: 31s, to: 37s}
  - {metric: tip_lag_ms.p99, max: 400, from: 37s}
  - {metric: answered_share, min: 0.999}
