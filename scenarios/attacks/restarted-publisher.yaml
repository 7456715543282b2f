about: Nine nodes in ten are Sybils, and the sequencer's node restarts among them.
warmup: 20s
blocks: 35
chain: {eras: [{bytes: 50KB, writes: 10}]}
nodes:
  - {name: sequencer, role: sequencer}
  - {name: honest, count: 19, bootstraps: 3, nat: 0.5}
  - name: sybils
    role: hostile
    count: 180
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
events:
  - {name: restart, do: power-cut, at: 10s, for: 10s, group: sequencer}
limits:
  - {metric: tip_lag_ms.max, max: 6000, group: honest, event: restart, from: 30s}
