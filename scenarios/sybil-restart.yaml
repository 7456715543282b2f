about: Victims restart with two hostile bootstraps of three, into books in which nine addresses in ten are hostile.
nodes:
  - {name: honest, count: 80, bootstraps: 3}
  - {name: victims, count: 20, bootstrap_from: {sybils: 2, honest: 1}}
  - name: sybils
    role: hostile
    count: 900
    attack: {behaviours: [fill-slots, poison-addresses, false-tip, withhold], victims: {group: victims}}
events:
  - {name: restart, do: power-cut, at: 10s, for: 20s, group: victims}
limits:
  - {metric: time_to_tip_s.max, max: 60, group: victims}
