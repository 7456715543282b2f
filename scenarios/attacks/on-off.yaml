about: The Sybils serve well, and betray one block in ten.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
events:
  - {do: attack, at: 4s, every: 20s, group: sybils, attack: {behaviours: [fill-slots, poison-addresses, announce-withhold, leech]}}
  - {do: attack, at: 5500ms, every: 20s, group: sybils, attack: {behaviours: [relay, fill-slots, poison-addresses]}}
limits:
  - {metric: tip_lag_ms.p99, max: 2000}
  - {metric: longest_eclipse_s, max: 10}
