about: The attack of sybil-30 with 50% of the nodes, to find where the design breaks. It has no limits of its own.
nodes:
  - {name: honest, count: 1999, nat: 0.5}
  - name: sybils
    role: hostile
    count: 2000
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
