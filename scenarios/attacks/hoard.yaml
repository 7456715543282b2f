about: The Sybils earn favour with one chunk of each segment, and then take all that they can.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, token, hoard]
limits:
  - {metric: tip_lag_ms.p99, max: 800}
  - {metric: longest_eclipse_s, max: 10}
