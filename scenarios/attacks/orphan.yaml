about: After a reorg the Sybils go on serving the abandoned branch.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, orphaned-branch]
events:
  - {do: reorg, at: 20s, depth: 5}
limits:
  - {metric: reorg_recovery_s, max: 10}
