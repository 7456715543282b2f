about: Six newcomers in one subnet and one in another share an archive that sends 40 Mbit/s. The one should get half.
warmup: 6s
blocks: 50
network: {regions: [{name: anywhere, share: 1, rtt_ms: [40]}]}
nodes:
  - {name: archive, role: sequencer, bootstraps: 1, history: all, upload_limit: 40Mbit, subnets: own}
  - {name: crowd, count: 6, offline: true, data: none, subnets: 1, links: [{down: 100Mbit}]}
  - {name: loner, offline: true, data: none, subnets: own, links: [{down: 100Mbit}]}
chain:
  history: [{blocks: 45, kind: full}]
  eras: [{kind: empty}]
events:
  - {do: reach, at: -1s, group: crowd, others: {group: archive}}
  - {do: reach, at: -1s, group: loner, others: {group: archive}}
  - {do: start, at: 0s, group: crowd}
  - {do: start, at: 3s, group: loner}
limits:
  - {metric: time_to_tip_s.max, max: 30, group: loner} # half of the archive takes 19 s, and a seventh 66
