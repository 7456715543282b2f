about: >
  Victims restart with two hostile bootstraps of three, into books in which nine addresses in ten are hostile.
  The Sybils, each in a subnet of its own, serve well until then, so that the anchors are theirs too.
nodes:
  - {name: honest, count: 79, bootstraps: 3, nat: 0.5}
  - {name: victims, count: 20, nat: 0.5, bootstrap_from: {sybils: 2, honest: 1}}
  - name: sybils
    role: hostile
    count: 900
    subnets: own
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
      victims: {group: victims}
events:
  - {name: restart, do: power-cut, at: 10s, for: 20s, group: victims}
  - do: attack
    at: 10s
    group: sybils
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, withhold]
      victims: {group: victims}
limits:
  - {metric: time_to_tip_s.max, max: 30, group: victims}
