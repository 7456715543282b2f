about: The Sybils serve small blocks well, and withhold the full one that follows every five.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, withhold-large]
chain:
  eras: [{blocks: 5, bytes: 100KB}, {blocks: 1, kind: full}]
  eras_in_warmup: true
limits:
  - {metric: tip_lag_ms.p99, max: 800}
