about: As sybil-sleeper, with a reorg of 20 blocks a second after the Sybils turn.
warmup: 280s
blocks: 76
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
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
  - {do: reorg, at: 20s, after_signing: 1060ms, depth: 20}
limits:
  - {metric: reorg_recovery_s, max: 10}
  - {metric: tip_lag_ms.p99, max: 800, event: reorg, from: 10s}
