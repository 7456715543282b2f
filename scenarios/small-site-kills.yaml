about: Five of eight nodes share a link with room for under four copies of the chain, and are killed in turn and all at once.
warmup: 15s
blocks: 160
settle: 15s
chain: {interval: 500ms, eras: [{blocks: 9, bytes: 16KiB, writes: 20}, {blocks: 1, bytes: 160KiB, writes: 20}]}
queries: {per_second: 10}
nodes:
  - {role: sequencer, region: a}
  - {name: outside, count: 2, bootstraps: 2, region: a}
  - {name: site, count: 5, region: site}
network:
  loss: 0.005
  regions:
    - {name: a, share: 1, rtt_ms: [10, 80]}
    - {name: site, share: 1, bottleneck: 1900kbit, rtt_ms: [3]}
events:
  - {do: kill, at: 5s, every: 10s, until: 36s, for: 4s, group: site, count: 1}
  - {name: blackout, do: power-cut, at: 45s, for: 8s, group: site}
