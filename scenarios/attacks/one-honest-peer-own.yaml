about: A node is 150 full blocks behind, and its only honest peer is on a 10 Mbit/s path. The liars are each in a subnet of its own.
warmup: 20s
blocks: 200
nodes:
  - {name: honest, count: 20, bootstraps: 3}
  - {name: friend}
  - {name: victim, offline: true, behind: 140, links: [{down: 100Mbit}], bootstrap_from: {friend: 1, liars: 2}}
  - name: liars
    role: hostile
    count: 60
    subnets: own
    attack:
      behaviours: [fill-slots, poison-addresses, false-tip, false-capacity, announce-withhold]
      victims: {group: victim}
chain:
  history: [{blocks: 140, kind: full}]
events:
  - {do: partition, at: -20s, group: victim, others: {group: honest}}
  - {do: partition, at: -20s, group: victim, others: {group: sequencer}}
  - {do: path, at: -20s, group: victim, others: {group: friend}, rate: 10Mbit}
  - {do: start, at: 0s, group: victim}
limits:
  - {metric: time_to_tip_s.max, max: 60, link_times: 2, link_rate: 10Mbit, group: victim}
