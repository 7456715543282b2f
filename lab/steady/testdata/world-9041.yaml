# Run it with --seed 9041: other seeds place the nodes in other ways, which may not be feasible.
name: world-9041
about: "213 nodes, 12 sites; 132 KB mixed / 283ms jittered = 3.8 Mbit; down 23-340, source 20; loss 2.0%, NAT 56%; steps+cross+bottleneck+churn"
warmup: 30s
blocks: 213
settle: 10s
base_fsync: 1ms
chain:
  interval: 283ms
  jitter: 69ms
  eras_in_warmup: true
  eras: [{blocks: 1, bytes: 12345}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 12345}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}, {blocks: 1, bytes: 217895}]
nodes:
  - {role: sequencer, region: site6, cores: 3, fsync: 1ms, links: [{down: 20.479Mbit, up: 20.479Mbit, queue: 742ms}]}
  - {name: tier0, count: 24, nat: 0.56, blocked_udp: 0.20, cores: 2, fsync: 7ms, links: [{down: 40.533Mbit, up: 40.533Mbit, queue: 190ms}]}
  - {name: tier1, count: 17, nat: 0.56, blocked_udp: 0.20, cores: 7, fsync: 0s, links: [{down: 229.944Mbit, up: 56.775Mbit, queue: 74ms}]}
  - {name: tier2, count: 32, nat: 0.56, blocked_udp: 0.20, cores: 5, fsync: 3ms, links: [{down: 34.112Mbit, up: 34.112Mbit, queue: 41ms}]}
  - {name: tier3, count: 96, nat: 0.56, blocked_udp: 0.20, cores: 6, fsync: 11ms, links: [{down: 340.16Mbit, up: 340.16Mbit, queue: 15ms}]}
  - {name: tier4, count: 25, nat: 0.56, blocked_udp: 0.20, cores: 2, fsync: 0s, links: [{down: 22.554Mbit, up: 1.294Mbit, queue: 17ms}]}
  - {name: tier5, count: 18, nat: 0.56, blocked_udp: 0.20, cores: 2, fsync: 2ms, links: [{down: 226.943Mbit, up: 226.943Mbit, queue: 41ms}]}
events:
  - {do: link, group: tier0, share: 0.32, direction: down, rate: 291.291Mbit, at: 23s, for: 45s}
  - {do: link, group: tier0, share: 0.45, direction: up, rate: 24.434Mbit, at: 17s, for: 6s}
  - {do: link, group: tier1, share: 0.32, direction: down, rate: 15.035Mbit, at: 47s, for: 42s}
  - {do: link, group: tier1, share: 0.42, direction: up, rate: 1.889Mbit, at: 20s, for: 48s}
  - {do: link, group: tier2, share: 0.36, direction: down, rate: 897.784Mbit, at: 24s, for: 18s}
  - {do: link, group: tier2, share: 0.18, direction: up, rate: 52.998Mbit, at: 25s, for: 31s}
  - {do: link, group: tier3, share: 0.23, direction: down, rate: 70.611Mbit, at: 26s, for: 54s}
  - {do: link, group: tier3, share: 0.26, direction: up, rate: 6.698Mbit, at: 13s, for: 27s}
  - {do: link, group: tier4, share: 0.06, direction: down, rate: 22.374Mbit, at: 6s, for: 5s}
  - {do: link, group: tier4, share: 0.26, direction: up, rate: 22.374Mbit, at: 44s, for: 30s}
  - {do: link, group: tier5, share: 0.36, direction: down, rate: 287.28Mbit, at: 3s, for: 51s}
  - {do: link, group: tier5, share: 0.34, direction: up, rate: 287.28Mbit, at: 45s, for: 52s}
  - {do: cross-traffic, group: tier0, share: 0.49, direction: down, rate: 19.892Mbit, at: 1.437s, every: 6.848s, for: 3.412s}
  - {do: cross-traffic, group: tier0, share: 0.11, direction: up, rate: 29.494Mbit, at: 1.981s, every: 2.724s, for: 1.057s}
  - {do: cross-traffic, group: tier1, share: 0.46, direction: down, rate: 6.654Mbit, at: 395ms, every: 4.749s, for: 1.57s}
  - {do: cross-traffic, group: tier1, share: 0.41, direction: up, rate: 6.813Mbit, at: 2.011s, every: 2.829s, for: 1.108s}
  - {do: cross-traffic, group: tier2, share: 0.29, direction: down, rate: 24.53Mbit, at: 1.325s, every: 3.633s, for: 2.225s}
  - {do: cross-traffic, group: tier2, share: 0.35, direction: up, rate: 22.9Mbit, at: 47ms, every: 3.834s, for: 3.508s}
  - {do: cross-traffic, group: tier3, share: 0.44, direction: down, rate: 9.061Mbit, at: 8.149s, every: 9.051s, for: 2.522s}
  - {do: cross-traffic, group: tier3, share: 0.28, direction: up, rate: 169.698Mbit, at: 4.356s, every: 4.395s, for: 3.252s}
  - {do: cross-traffic, group: tier4, share: 0.22, direction: down, rate: 8.744Mbit, at: 678ms, every: 8.495s, for: 4.268s}
  - {do: cross-traffic, group: tier4, share: 0.48, direction: up, rate: 0.99Mbit, at: 16.008s, every: 17.436s, for: 16.829s}
  - {do: cross-traffic, group: tier5, share: 0.36, direction: down, rate: 140.334Mbit, at: 278ms, every: 2.298s, for: 1.037s}
  - {do: cross-traffic, group: tier5, share: 0.42, direction: up, rate: 182.49Mbit, at: 1.708s, every: 8.362s, for: 2.857s}
  - {do: churn, count: 4, every: 1m0.279s}
limits:
  - {metric: tip_lag_ms.p99, par_times: 2, max: 300}
  - {metric: tip_lag_ms.p99, par_times: 1.15, max: 75}
  - {metric: copies.mean, max: 1.5}
network:
  loss: 0.0196
  loss_burst: 4.7
  queue: 54ms
  regions:
    - {name: site0, share: 0.0533, rtt_ms: [9, 61, 36, 76, 70, 55, 88, 89, 55, 49, 44, 57]}
    - {name: site1, share: 0.0266, rtt_ms: [61, 8, 26, 27, 19, 61, 44, 70, 16, 17, 28, 30]}
    - {name: site2, share: 0.0127, rtt_ms: [36, 26, 3, 42, 40, 44, 52, 66, 28, 20, 12, 33]}
    - {name: site3, share: 0.0778, rtt_ms: [76, 27, 42, 9, 27, 65, 25, 49, 35, 24, 33, 51]}
    - {name: site4, share: 0.2055, rtt_ms: [70, 19, 40, 27, 5, 77, 38, 72, 12, 28, 37, 30]}
    - {name: site5, share: 0.2094, rtt_ms: [55, 61, 44, 65, 77, 19, 79, 59, 71, 53, 37, 74]}
    - {name: site6, share: 0.1871, rtt_ms: [88, 44, 52, 25, 38, 79, 4, 45, 50, 36, 46, 62]}
    - {name: site7, share: 0.0420, rtt_ms: [89, 70, 66, 49, 72, 59, 45, 10, 76, 49, 48, 77]}
    - {name: site8, share: 0.0090, rtt_ms: [55, 16, 28, 35, 12, 71, 50, 76, 2, 23, 35, 21]}
    - {name: site9, share: 0.0124, rtt_ms: [49, 17, 20, 24, 28, 53, 36, 49, 23, 5, 17, 39]}
    - {name: site10, share: 0.1024, rtt_ms: [44, 28, 12, 33, 37, 37, 46, 48, 35, 17, 2, 40]}
    - {name: site11, share: 0.0618, bottleneck: 156.262Mbit, rtt_ms: [57, 30, 33, 51, 30, 74, 62, 77, 21, 39, 40, 3]}
