about: The Sybils offer everything, and send one chunk of each segment so as not to look silent.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, false-capacity, token]
limits:
  - {metric: tip_lag_ms.p99, max: 800}
  - {metric: longest_eclipse_s, max: 10}
