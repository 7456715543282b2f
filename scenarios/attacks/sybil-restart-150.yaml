about: >
  sybil-restart for real processes on one machine. There are enough Sybils to fill a victim's inbound slots,
  and the blocks are small so that a few cores can carry them all.
nodes:
  - {name: honest, count: 10, bootstraps: 3, nat: 0.5}
  - {name: victims, count: 4, nat: 0.5, bootstrap_from: {sybils: 2, honest: 1}}
  - name: sybils
    role: hostile
    count: 135
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
      victims: {group: victims}
blocks: 50
chain: {eras: [{bytes: 16KiB}]}
events:
  - {name: restart, do: power-cut, at: 10s, for: 20s, group: victims}
  - do: attack
    at: 10s
    group: sybils
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, withhold]
      victims: {group: victims}
limits:
  - {metric: time_to_tip_s.max, max: 60, group: victims}
