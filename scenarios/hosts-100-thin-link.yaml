about: thin-link on the hosts of hosts-100, with an empty state. Slow the links of 50 Mbit/s from outside, at the time of the events.
blocks: 70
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
events:
  - {do: link, at: 10s, group: eu-50mbit, rate: 8Mbit}
  - {do: link, at: 10s, group: us-east-50mbit, rate: 8Mbit}
  - {do: link, at: 10s, group: us-west-50mbit, rate: 8Mbit}
  - {do: link, at: 10s, group: tokyo-50mbit, rate: 8Mbit}
  - {do: link, at: 10s, group: singapore-50mbit, rate: 8Mbit}
  - {do: link, at: 10s, group: sao-paulo-50mbit, rate: 8Mbit}
limits:
  - {metric: tip_lag_ms.p99, max: 1800, group: eu-50mbit, from: 20s}
  - {metric: copies.mean, max: 1.3, group: eu-50mbit, from: 20s}
  - {metric: tip_lag_ms.p99, max: 1800, group: us-east-50mbit, from: 20s}
  - {metric: copies.mean, max: 1.3, group: us-east-50mbit, from: 20s}
  - {metric: tip_lag_ms.p99, max: 1800, group: us-west-50mbit, from: 20s}
  - {metric: copies.mean, max: 1.3, group: us-west-50mbit, from: 20s}
  - {metric: tip_lag_ms.p99, max: 1800, group: tokyo-50mbit, from: 20s}
  - {metric: copies.mean, max: 1.3, group: tokyo-50mbit, from: 20s}
  - {metric: tip_lag_ms.p99, max: 1800, group: singapore-50mbit, from: 20s}
  - {metric: copies.mean, max: 1.3, group: singapore-50mbit, from: 20s}
  - {metric: tip_lag_ms.p99, max: 1800, group: sao-paulo-50mbit, from: 20s}
  - {metric: copies.mean, max: 1.3, group: sao-paulo-50mbit, from: 20s}
