about: As sybil-nat, but no hole punch works, so the few dialable honest nodes must carry all the others.
network: {punchable: 0}
nodes:
  - {name: honest, count: 2799, nat: 0.85}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
limits:
  - {metric: tip_lag_ms.p99, max: 1000}
  - {metric: longest_eclipse_s, max: 10}
