about: The Sybils serve well until the sequencer's node has made roots of them, and then swallow what it sends. Its uplink is thin.
nodes:
  - {role: sequencer, region: us-east, links: [{down: 100Mbit}]}
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [relay, fill-slots, poison-addresses]
events:
  - {name: betrayal, do: attack, at: 3s, group: sybils, attack: {behaviours: [fill-slots, poison-addresses, announce-withhold, starve]}}
limits:
  - {metric: tip_lag_ms.p99, max: 2000, event: betrayal, from: -1s, to: 9s}
  - {metric: tip_lag_ms.p99, max: 800, event: betrayal, from: 9s}
