about: >
  100 nodes on 1 GB of state, each placed by hand, for hosts whose links are shaped from outside.
  The state is too large for the checker to replay beside a node, so every query asks for a proof.
warmup: 40s
nodes:
  - {role: sequencer, region: us-east, links: [{down: 1Gbit}]}
  - {name: eu-1gbit, count: 8, region: eu, links: [{down: 1Gbit}]}
  - {name: eu-100mbit, count: 20, region: eu, links: [{down: 100Mbit}]}
  - {name: eu-50mbit, count: 12, region: eu, links: [{down: 50Mbit}]}
  - {name: us-east-1gbit, count: 4, region: us-east, links: [{down: 1Gbit}]}
  - {name: us-east-100mbit, count: 13, region: us-east, links: [{down: 100Mbit}]}
  - {name: us-east-50mbit, count: 7, region: us-east, links: [{down: 50Mbit}]}
  - {name: us-west-1gbit, count: 2, region: us-west, links: [{down: 1Gbit}]}
  - {name: us-west-100mbit, count: 5, region: us-west, links: [{down: 100Mbit}]}
  - {name: us-west-50mbit, count: 3, region: us-west, links: [{down: 50Mbit}]}
  - {name: tokyo-1gbit, count: 2, region: tokyo, links: [{down: 1Gbit}]}
  - {name: tokyo-100mbit, count: 5, region: tokyo, links: [{down: 100Mbit}]}
  - {name: tokyo-50mbit, count: 3, region: tokyo, links: [{down: 50Mbit}]}
  - {name: singapore-1gbit, count: 2, region: singapore, links: [{down: 1Gbit}]}
  - {name: singapore-100mbit, count: 5, region: singapore, links: [{down: 100Mbit}]}
  - {name: singapore-50mbit, count: 3, region: singapore, links: [{down: 50Mbit}]}
  - {name: sao-paulo-1gbit, count: 1, region: sao-paulo, links: [{down: 1Gbit}]}
  - {name: sao-paulo-100mbit, count: 2, region: sao-paulo, links: [{down: 100Mbit}]}
  - {name: sao-paulo-50mbit, count: 2, region: sao-paulo, links: [{down: 50Mbit}]}
chain:
  history: [{blocks: 30100, kind: history}]
queries: {per_second: 2, proofs: 1}
limits:
  - {metric: tip_lag_ms.p99, max: 400}
