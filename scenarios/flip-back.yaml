about: While two nodes download a branch of 40 full blocks, another replaces it, and then the first wins again.
warmup: 10s
blocks: 30
settle: 20s
network: {regions: [{name: anywhere, share: 1, rtt_ms: [60]}]}
nodes:
  - {name: others, count: 3, links: [{down: 1Gbit}]}
  - {name: returning, count: 2, offline: true, behind: 40, links: [{down: 25Mbit}]}
chain:
  history: [{blocks: 45, kind: full}]
  eras: [{kind: history}]
queries: {per_second: 20}
events:
  - {do: start, at: 0s, group: returning}
  - {do: reorg, at: 6s, depth: 44}
  - {do: flip-back, at: 9s}
limits:
  - {metric: saved_bytes_requested_again, max: 0}
  - {metric: time_to_tip_s.max, max: 15, link_times: 1.5, group: returning}
