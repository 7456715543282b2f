about: >
  The attack on chosen victims, for real processes on one machine. There are enough Sybils to fill a victim's
  inbound slots, and the blocks are small so that a few cores can carry them all.
nodes:
  - {name: honest, count: 35, nat: 0.5}
  - {name: victims, count: 4, nat: 0.5}
  - name: sybils
    role: hostile
    count: 110
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
      victims: {group: victims}
blocks: 30
chain: {eras: [{bytes: 16KiB}]}
limits:
  - {metric: tip_lag_ms.p99, max: 2000, group: victims}
  - {metric: longest_eclipse_s, max: 10}
