about: World 5518215 with an eighth of its nodes. Most have 8 Mbit/s down and 2 up, and the chain takes 3.3 in runs of large blocks.
warmup: 30s
blocks: 178
settle: 15s
base_fsync: 1ms
chain:
  interval: 338ms
  clump: {blocks: 2, gap: 110ms}
  eras_in_warmup: true
  eras: [{blocks: 21, bytes: 7523}, {blocks: 12, bytes: 158733}, {blocks: 10, bytes: 449817}, {blocks: 16, bytes: 99509}]
nodes:
  - {role: sequencer, region: site12, cores: 6, fsync: 12ms, links: [{down: 247.619Mbit, up: 247.619Mbit, queue: 146ms}]}
  - {name: tier0, count: 33, nat: 0.12, blocked_udp: 0.00, cores: 7, fsync: 8ms, links: [{down: 8.018Mbit, up: 1.972Mbit, queue: 50ms}]}
  - {name: tier1, count: 2, nat: 0.12, blocked_udp: 0.00, cores: 7, fsync: 8ms, links: [{down: 695.764Mbit, up: 695.764Mbit, queue: 784ms}]}
  - {name: tier2, count: 3, nat: 0.12, blocked_udp: 0.00, cores: 4, fsync: 2ms, links: [{down: 8.807Mbit, up: 8.807Mbit, queue: 24ms}]}
events:
  - {do: cross-traffic, group: tier0, share: 0.29, direction: down, rate: 0.385Mbit, at: 1.607s, every: 3.231s, for: 987ms}
  - {do: cross-traffic, group: tier0, share: 0.14, direction: up, rate: 1.194Mbit, at: 5.126s, every: 14.315s, for: 11.566s}
  - {do: cross-traffic, group: tier1, share: 0.06, direction: down, rate: 436.632Mbit, at: 950ms, every: 4.207s, for: 3.304s}
  - {do: cross-traffic, group: tier1, share: 0.33, direction: up, rate: 336.078Mbit, at: 4.069s, every: 8.169s, for: 5.351s}
  - {do: cross-traffic, group: tier2, share: 0.09, direction: down, rate: 2.471Mbit, at: 1.212s, every: 3.939s, for: 1.476s}
  - {do: cross-traffic, group: tier2, share: 0.23, direction: up, rate: 7.312Mbit, at: 8.437s, every: 17.253s, for: 5.844s}
  - {do: churn, count: 2, every: 1m0.164s}
limits:
  - {metric: tip_lag_ms.p99, par_times: 2, max: 300}
  - {metric: tip_lag_ms.p99, par_times: 1.5, max: 100}
  - {metric: tip_lag_ms.p99, par_times: 1.15, max: 75}
  - {metric: copies.mean, max: 1.5}
network:
  loss: 0.0137
  loss_burst: 3.1
  queue: 253ms
  regions:
    - {name: site0, share: 0.0175, rtt_ms: [6, 198, 107, 228, 386, 154, 131, 212, 288, 275, 400, 327, 254, 175, 143, 306, 218]}
    - {name: site1, share: 0.0145, rtt_ms: [198, 6, 249, 111, 282, 59, 206, 63, 287, 86, 286, 290, 212, 81, 153, 122, 376]}
    - {name: site2, share: 0.0090, rtt_ms: [107, 249, 4, 222, 304, 205, 124, 266, 196, 295, 363, 316, 188, 202, 166, 375, 183]}
    - {name: site3, share: 0.1282, rtt_ms: [228, 111, 222, 6, 174, 86, 130, 50, 186, 111, 214, 197, 134, 40, 86, 121, 238]}
    - {name: site4, share: 0.0659, rtt_ms: [386, 282, 304, 174, 3, 229, 204, 193, 200, 211, 56, 113, 143, 190, 224, 174, 283]}
    - {name: site5, share: 0.1320, bottleneck: 140.445Mbit, rtt_ms: [154, 59, 205, 86, 229, 5, 154, 52, 244, 134, 297, 251, 187, 47, 108, 141, 269]}
    - {name: site6, share: 0.0336, rtt_ms: [131, 206, 124, 130, 204, 154, 13, 167, 131, 241, 295, 188, 95, 129, 45, 211, 148]}
    - {name: site7, share: 0.0751, rtt_ms: [212, 63, 266, 50, 193, 52, 167, 2, 266, 88, 263, 233, 175, 37, 118, 91, 274]}
    - {name: site8, share: 0.0315, rtt_ms: [288, 287, 196, 186, 200, 244, 131, 266, 5, 340, 240, 123, 94, 229, 170, 275, 89]}
    - {name: site9, share: 0.1509, rtt_ms: [275, 86, 295, 111, 211, 134, 241, 88, 340, 17, 260, 265, 246, 118, 208, 49, 326]}
    - {name: site10, share: 0.0349, rtt_ms: [400, 286, 363, 214, 56, 297, 295, 263, 240, 260, 2, 138, 202, 240, 230, 219, 362]}
    - {name: site11, share: 0.0956, rtt_ms: [327, 290, 316, 197, 113, 251, 188, 233, 123, 265, 138, 12, 111, 247, 186, 283, 218]}
    - {name: site12, share: 0.0155, rtt_ms: [254, 212, 188, 134, 143, 187, 95, 175, 94, 246, 202, 111, 7, 133, 104, 200, 150]}
    - {name: site13, share: 0.1175, rtt_ms: [175, 81, 202, 40, 190, 47, 129, 37, 229, 118, 240, 247, 133, 8, 96, 133, 257]}
    - {name: site14, share: 0.0418, rtt_ms: [143, 153, 166, 86, 224, 108, 45, 118, 170, 208, 230, 186, 104, 96, 4, 188, 184]}
    - {name: site15, share: 0.0187, rtt_ms: [306, 122, 375, 121, 174, 141, 211, 91, 275, 49, 219, 283, 200, 133, 188, 18, 337]}
    - {name: site16, share: 0.0180, rtt_ms: [218, 376, 183, 238, 283, 269, 148, 274, 89, 326, 362, 218, 150, 257, 184, 337, 17]}
