about: >
  Half of the Sybils keep their addresses, so as to be dialled. The others rent a fresh address in a fresh subnet
  about every 20 s and take a new identity, which washes their records, and lay siege again from there.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 600
    links: [{down: 1Gbit}]
    attack: &attack
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
  - {name: renters, role: hostile, count: 600, subnets: own, links: [{down: 1Gbit}], attack: *attack}
events:
  - {do: new-address, group: renters, share: 0.25, at: -30s, every: 5s}
limits:
  - {metric: tip_lag_ms.p99, max: 800}
  - {metric: longest_eclipse_s, max: 10}
