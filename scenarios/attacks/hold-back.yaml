about: The Sybils relay well, but announce to returning nodes every block that those have missed.
nodes:
  - {name: honest, count: 2679, nat: 0.5}
  - {name: returning, count: 120}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, hold-back]
events:
  - {do: kill, at: -40s, for: 50s, group: returning}
limits:
  - {metric: time_to_tip_s.max, max: 15, link_times: 2, group: returning}
