about: Eight nodes. The publisher loses power, a standby on a thin uplink takes over, and later hands back. Others are killed meanwhile.
warmup: 15s
blocks: 160
settle: 15s
chain: {interval: 500ms, eras: [{bytes: 24KiB, writes: 20}]}
queries: {per_second: 10}
nodes:
  - {name: primary, role: sequencer, region: us-east}
  - {name: standby, region: tokyo, links: [{down: 50Mbit, up: 5Mbit}]}
  - {name: full, count: 6, bootstraps: 3}
events:
  - {do: power-cut, at: 9900ms, for: 20s, group: primary}
  - {name: move, do: move-sequencer, at: 10s, group: standby}
  - {do: kill, at: 12s, every: 15s, until: 65s, for: 3s, group: full, count: 1}
  - {do: power-cut, at: 49900ms, for: 10s, group: standby}
  - {name: back, do: move-sequencer, at: 50s, group: primary}
