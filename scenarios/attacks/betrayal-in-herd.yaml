about: The Sybils serve well until a herd returns 40 full blocks behind, and then all turn.
nodes:
  - {name: bystanders, count: 2239, nat: 0.5}
  - {name: herd, count: 560, nat: 0.5, offline: true}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
events:
  - {do: start, at: 20s, group: herd}
  - {do: attack, at: 22s, after_signing: 60ms, group: sybils, attack: {behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]}}
limits:
  - {metric: time_to_tip_s.max, max: 30, link_times: 2, group: herd}
  - {metric: tip_lag_ms.p99, max: 2000, group: bystanders}
