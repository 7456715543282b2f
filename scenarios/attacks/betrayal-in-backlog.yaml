about: The Sybils serve well until the sequencer's node returns from 20 s of being cut off, and then all turn.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
events:
  - {do: partition, at: 1s, for: 20s, group: sequencer}
  - {name: betrayal, do: attack, at: 21s, group: sybils, attack: {behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]}}
limits:
  - {metric: recovery_s, max: 15, event: betrayal}
  - {metric: tip_lag_ms.p99, max: 800, event: betrayal, from: 15s}
