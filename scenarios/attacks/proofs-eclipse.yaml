about: >
  Victims restart among Sybils that are nine nodes in ten, two of their three bootstraps and their anchors.
  The Sybils deliver every block on time, and drop their nonces.
warmup: 30s
blocks: 25
nodes:
  - {name: honest, count: 29, bootstraps: 3, nat: 0.5}
  - {name: victims, count: 10, nat: 0.5, bootstrap_from: {sybils: 2, honest: 1}}
  - {name: sybils, role: hostile, count: 360, links: [{down: 1Gbit}], attack: {behaviours: [fill-slots, poison-addresses, drop-nonces]}}
chain:
  eras: [{bytes: 8KB}]
events:
  - {do: power-cut, at: 5s, for: 3100ms, group: victims}
limits:
  - {metric: time_to_tip_s.max, max: 30, group: victims}
