about: fast on the hosts of hosts-100, with an empty state.
blocks: 300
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
  interval: 200ms
  eras: [{bytes: 256KiB}]
events:
  - {name: restart, do: kill, at: 20s, for: 2s, region: singapore, count: 10}
limits:
  - {metric: tip_lag_ms.p99, max: 230}
  - {metric: copies.mean, max: 1.3}
  - {metric: time_to_tip_s.max, max: 5, event: restart}
