about: Every other block a new third of the Sybils betrays, while the rest earn trust.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
events:
  - {do: attack, at: 1500ms, every: 4s, group: sybils, attack: {behaviours: [relay, fill-slots, poison-addresses]}}
  - {do: attack, at: 1510ms, every: 4s, group: sybils, share: 0.33, attack: {behaviours: [fill-slots, poison-addresses, announce-withhold, leech]}}
limits:
  - {metric: tip_lag_ms.p99, max: 800}
  - {metric: longest_eclipse_s, max: 10}
