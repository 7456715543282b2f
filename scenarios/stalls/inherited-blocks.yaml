about: The publisher dies while its signer goes on, and a standby is handed seven full blocks without their segments.
warmup: 12s
blocks: 130
settle: 4s
network:
  regions:
    - {name: north, share: 0.5, rtt_ms: [8, 70, 150]}
    - {name: middle, share: 0.3, rtt_ms: [8, 110]}
    - {name: south, share: 0.2, rtt_ms: [8]}
chain:
  interval: 125ms
  eras:
    - {blocks: 8, kind: full, bytes: 64KiB, writes: 200}
    - {blocks: 200, kind: full, bytes: 700KiB, writes: 1500}
nodes:
  - {name: first, role: sequencer, region: north, links: [{down: 400Mbit}]}
  - {name: second, region: middle, links: [{down: 400Mbit}]}
  - {name: rest, count: 22, bootstraps: 3, links: [{down: 400Mbit}]}
queries: {per_second: 2}
events:
  - {do: kill, group: first, at: 4018ms}
  - {name: move, do: move-sequencer, group: second, at: 4900ms}
limits:
  - {metric: tip_lag_ms.max, max: 2500, event: move, from: 0s}
