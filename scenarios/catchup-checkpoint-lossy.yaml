about: catchup-checkpoint at the reference 0.1% loss, which is reported and has no limit.
warmup: 10s
blocks: 200
network:
  regions: [{name: anywhere, share: 1, rtt_ms: [90]}]
nodes:
  - {name: archives, count: 4, bootstraps: 3, history: all, links: [{down: 1Gbit}]}
  - {name: sequencer, role: sequencer, history: 1000, no_slice: true}
  - {name: newcomer, offline: true, data: none, cores: 4, memory: 1.5GB, links: [{down: 100Mbit}], checkpoint: 89000}
chain:
  history: [{blocks: 90000, kind: history}]
  eras: [{kind: history}]
events:
  - {do: start, at: 0s, group: newcomer}
