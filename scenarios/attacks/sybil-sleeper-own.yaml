about: The Sybils, each in a subnet of its own, are the best peers in the network for five minutes, and then all turn in mid-block.
warmup: 280s
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    subnets: own
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
events:
  - name: betrayal
    do: attack
    at: 20s
    after_signing: 60ms
    group: sybils
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
limits:
  - {metric: tip_lag_ms.p99, max: 2000, event: betrayal, from: -1s, to: 1s}
  - {metric: tip_lag_ms.max, max: 5000, event: betrayal, from: -1s, to: 1s}
  - {metric: tip_lag_ms.p99, max: 800, event: betrayal, from: 9s}
