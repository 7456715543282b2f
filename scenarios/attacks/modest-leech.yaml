about: As sybil-30, but each leech asks only for what it is offered, as an honest child would.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
      stripes: 35
limits:
  - {metric: tip_lag_ms.p99, max: 450}
  - {metric: longest_eclipse_s, max: 10}
