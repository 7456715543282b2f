about: Nodes on 10 Mbit/s start 15 full blocks behind, and must catch up beside the new blocks.
warmup: 30s # in which the 15 blocks are signed
nodes:
  - {name: others, count: 289}
  - {name: joiners, count: 10, offline: true, links: [{down: 10Mbit}]}
events:
  - {do: start, at: -1s, group: joiners}
limits:
  - {metric: time_to_tip_s.max, max: 10, link_times: 2, spare_link: true, group: joiners}
