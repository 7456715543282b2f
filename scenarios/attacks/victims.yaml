about: Every Sybil goes for the same ten nodes, and serves everyone else well.
nodes:
  - {name: honest, count: 2789, nat: 0.5}
  - {name: victims, count: 10, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
      victims: {group: victims}
limits:
  - {metric: tip_lag_ms.p99, max: 800}
  - {metric: tip_lag_ms.p99, max: 2000, group: victims}
  - {metric: longest_eclipse_s, max: 10}
