about: >
  fast-day for 100 hosts of eight cores, with two racks and a real group of three signers. At the peak the leader's
  machine loses power. The racks' links, and the signers' round trips of 20, 90 and 100 ms, must be shaped from outside.
warmup: 45s
blocks: 600
settle: 5s
network:
  links: [{share: 0.25, down: 1Gbit}, {share: 0.45, down: 500Mbit}, {share: 0.3, down: 300Mbit, up: 100Mbit}]
  regions:
    - {name: eu, share: 0.40, rtt_ms: [20, 90, 145, 230, 160, 205, 12, 90]}
    - {name: us-east, share: 0.25, rtt_ms: [20, 65, 150, 215, 115, 90, 12]}
    - {name: us-west, share: 0.10, rtt_ms: [20, 100, 165, 175, 145, 65]}
    - {name: tokyo, share: 0.10, rtt_ms: [20, 70, 255, 230, 150]}
    - {name: singapore, share: 0.10, rtt_ms: [20, 325, 160, 215]}
    - {name: sao-paulo, share: 0.05, rtt_ms: [20, 205, 115]}
    - {name: rack-1, share: 0.000001, bottleneck: 1Gbit, rtt_ms: [0.5, 90]}
    - {name: rack-2, share: 0.000001, bottleneck: 1Gbit, rtt_ms: [0.5]}
chain:
  interval: 100ms
  finality_lag: 18000
  eras:
    - {blocks: 100, bytes: 128KiB, writes: 500}
    - {blocks: 450, kind: full}
    - {blocks: 200, bytes: 128KiB, writes: 500}
nodes:
  - {name: apart, count: 65, nat: 0.3, cores: 8}
  - {name: racked-1, count: 16, region: rack-1, subnets: 2, cores: 8, links: [{down: 1Gbit}]}
  - {name: racked-2, count: 16, region: rack-2, subnets: 2, cores: 8, links: [{down: 1Gbit}]}
  - {name: primary, role: sequencer, signer: true, region: us-east, cores: 8, links: [{down: 1Gbit}]}
  - {name: near, signer: true, region: us-east, cores: 8, links: [{down: 1Gbit}]}
  - {name: far, signer: true, region: eu, cores: 8, links: [{down: 1Gbit}]}
queries: {per_second: 20}
events:
  - {do: power-cut, group: primary, at: 32050ms}
limits: # those of fast-day, and what a group may add: 31 or 38 ms, and 118 without its leader
  - {metric: tip_lag_ms.p99, max: 211, to: 9s}
  - {metric: tip_lag_ms.p99, max: 738, from: 10s, to: 13s}
  - {metric: tip_lag_ms.p99, max: 338, from: 13s, to: 31s}
  - {metric: tip_lag_ms.p99, max: 2318, from: 31s, to: 32500ms}
  - {metric: tip_lag_ms.p99, max: 818, from: 32500ms, to: 37s}
  - {metric: tip_lag_ms.p99, max: 418, from: 37s, to: 55s}
  - {metric: copies.mean, max: 1.4}
  - {metric: answered_share, min: 0.999}
