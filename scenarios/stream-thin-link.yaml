about: As thin-link, with streamed blocks.
chain: {stream: true}
blocks: 70
nodes:
  - {name: others, count: 209, bootstraps: 3, links: [{share: 2, down: 1Gbit}, {share: 5, down: 100Mbit}]}
  - {name: thin, count: 90, links: [{down: 50Mbit}]}
events:
  - {name: fall, do: link, at: 10s, group: thin, rate: 8Mbit}
limits:
  - {metric: tip_lag_ms.p99, max: 600, group: thin, event: fall, from: 10s}
