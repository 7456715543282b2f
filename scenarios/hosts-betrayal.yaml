about: betrayal-in-reorg for many hosts, with 1,000 nodes and a shorter warm-up.
warmup: 60s
nodes:
  - {name: honest, count: 699, nat: 0.5}
  - name: sybils
    role: hostile
    count: 300
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
events:
  - name: betrayal
    do: attack
    at: 40s
    after_signing: 60ms
    group: sybils
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
  - {do: reorg, at: 40s, after_signing: 1060ms, depth: 20}
limits:
  - {metric: reorg_recovery_s, max: 10}
  - {metric: tip_lag_ms.p99, max: 800, event: reorg, from: 10s}
