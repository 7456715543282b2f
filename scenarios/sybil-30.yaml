about: 30% of the nodes are hostile from the start, and half of the honest are behind NAT.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    attack: {behaviours: [fill-slots, poison-addresses, false-tip, withhold]}
limits:
  - {metric: tip_lag_ms.p99, max: 800}
  - {metric: longest_eclipse_s, max: 10}
