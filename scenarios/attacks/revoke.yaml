about: The Sybils serve well, but in every third block revoke their grants as it begins.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, revoke]
limits:
  - {metric: tip_lag_ms.p99, max: 800}
  - {metric: longest_eclipse_s, max: 10}
