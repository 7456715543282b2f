# Run it with --seed 20159: other seeds place the nodes in other ways, which may not be feasible.
name: world-20159
about: "199 nodes, 22 sites; 142 KB mixed / 679ms jittered = 1.7 Mbit; down 9-11, source 13; loss 1.8%, NAT 59%; steps+bottleneck+churn"
warmup: 30s
blocks: 89
settle: 11s
base_fsync: 1ms
chain:
  interval: 679ms
  jitter: 419ms
  eras_in_warmup: true
  eras: [{blocks: 1, bytes: 83150}, {blocks: 1, bytes: 67197}, {blocks: 1, bytes: 83150}, {blocks: 1, bytes: 1708}, {blocks: 1, bytes: 83150}, {blocks: 1, bytes: 1708}, {blocks: 1, bytes: 116855}, {blocks: 1, bytes: 799755}, {blocks: 1, bytes: 67197}, {blocks: 1, bytes: 83150}, {blocks: 1, bytes: 116855}, {blocks: 1, bytes: 67197}, {blocks: 1, bytes: 1708}, {blocks: 1, bytes: 799755}, {blocks: 1, bytes: 116855}, {blocks: 1, bytes: 799755}, {blocks: 1, bytes: 83150}, {blocks: 1, bytes: 1708}, {blocks: 1, bytes: 83150}, {blocks: 1, bytes: 116855}, {blocks: 1, bytes: 116855}, {blocks: 1, bytes: 83150}, {blocks: 1, bytes: 67197}, {blocks: 1, bytes: 116855}, {blocks: 1, bytes: 1708}, {blocks: 1, bytes: 67197}, {blocks: 1, bytes: 1708}, {blocks: 1, bytes: 67197}, {blocks: 1, bytes: 67197}]
nodes:
  - {role: sequencer, region: site8, cores: 6, fsync: 4ms, links: [{down: 13.098Mbit, up: 13.098Mbit, queue: 232ms}]}
  - {name: tier0, count: 68, nat: 0.59, blocked_udp: 0.11, cores: 2, fsync: 0s, links: [{down: 8.571Mbit, up: 8.571Mbit, queue: 18ms}]}
  - {name: tier1, count: 130, nat: 0.59, blocked_udp: 0.11, cores: 7, fsync: 10ms, links: [{down: 10.783Mbit, up: 10.783Mbit, queue: 198ms}]}
events:
  - {do: link, group: tier0, share: 0.22, direction: down, rate: 18.819Mbit, at: 31s, for: 38s}
  - {do: link, group: tier0, share: 0.38, direction: up, rate: 4.834Mbit, at: 22s, for: 56s}
  - {do: link, group: tier1, share: 0.08, direction: down, rate: 119.567Mbit, at: 8s, for: 38s}
  - {do: link, group: tier1, share: 0.39, direction: up, rate: 8.92Mbit, at: 26s, for: 21s}
  - {do: churn, count: 5, every: 1m0.431s}
limits:
  - {metric: tip_lag_ms.p99, par_times: 2, max: 300}
  - {metric: tip_lag_ms.p99, par_times: 1.15, max: 75}
  - {metric: copies.mean, max: 1.5}
network:
  loss: 0.0180
  loss_burst: 2.9
  queue: 132ms
  regions:
    - {name: site0, share: 0.0177, rtt_ms: [4, 122, 143, 30, 124, 52, 59, 66, 98, 87, 99, 118, 137, 110, 139, 53, 136, 167, 94, 71, 121, 99]}
    - {name: site1, share: 0.1056, rtt_ms: [122, 20, 169, 148, 35, 109, 90, 109, 265, 46, 43, 88, 28, 52, 133, 81, 211, 179, 239, 170, 131, 170]}
    - {name: site2, share: 0.0875, rtt_ms: [143, 169, 16, 159, 129, 100, 129, 154, 101, 159, 161, 241, 192, 173, 63, 116, 128, 287, 207, 70, 62, 201]}
    - {name: site3, share: 0.0126, rtt_ms: [30, 148, 159, 2, 129, 82, 86, 51, 150, 119, 105, 135, 177, 120, 175, 81, 157, 131, 119, 88, 139, 84]}
    - {name: site4, share: 0.0084, rtt_ms: [124, 35, 129, 129, 8, 82, 79, 110, 234, 32, 56, 80, 31, 41, 102, 60, 166, 136, 267, 126, 68, 235]}
    - {name: site5, share: 0.0905, rtt_ms: [52, 109, 100, 82, 82, 7, 34, 77, 109, 91, 99, 120, 105, 62, 99, 37, 128, 137, 183, 56, 81, 121]}
    - {name: site6, share: 0.0208, rtt_ms: [59, 90, 129, 86, 79, 34, 12, 62, 167, 59, 91, 105, 100, 48, 121, 18, 192, 143, 153, 80, 100, 122]}
    - {name: site7, share: 0.0223, rtt_ms: [66, 109, 154, 51, 110, 77, 62, 4, 138, 89, 81, 98, 130, 84, 165, 70, 164, 106, 191, 117, 147, 86]}
    - {name: site8, share: 0.0256, rtt_ms: [98, 265, 101, 150, 234, 109, 167, 138, 14, 191, 232, 252, 254, 196, 137, 179, 23, 273, 141, 69, 167, 209]}
    - {name: site9, share: 0.0679, rtt_ms: [87, 46, 159, 119, 32, 91, 59, 89, 191, 9, 33, 76, 62, 17, 98, 51, 184, 152, 221, 128, 86, 139]}
    - {name: site10, share: 0.0351, bottleneck: 10.82Mbit, rtt_ms: [99, 43, 161, 105, 56, 99, 91, 81, 232, 33, 5, 62, 53, 41, 119, 59, 222, 102, 261, 167, 144, 181]}
    - {name: site11, share: 0.0499, rtt_ms: [118, 88, 241, 135, 80, 120, 105, 98, 252, 76, 62, 9, 106, 71, 208, 124, 226, 89, 224, 231, 148, 210]}
    - {name: site12, share: 0.1004, rtt_ms: [137, 28, 192, 177, 31, 105, 100, 130, 254, 62, 53, 106, 9, 58, 95, 75, 183, 166, 266, 140, 91, 188]}
    - {name: site13, share: 0.0839, rtt_ms: [110, 52, 173, 120, 41, 62, 48, 84, 196, 17, 41, 71, 58, 7, 84, 45, 198, 132, 227, 134, 86, 202]}
    - {name: site14, share: 0.1218, rtt_ms: [139, 133, 63, 175, 102, 99, 121, 165, 137, 98, 119, 208, 95, 84, 5, 109, 187, 244, 260, 125, 21, 283]}
    - {name: site15, share: 0.0275, rtt_ms: [53, 81, 116, 81, 60, 37, 18, 70, 179, 51, 59, 124, 75, 45, 109, 6, 190, 133, 189, 103, 87, 134]}
    - {name: site16, share: 0.0161, rtt_ms: [136, 211, 128, 157, 166, 128, 192, 164, 23, 184, 222, 226, 183, 198, 187, 190, 6, 225, 101, 62, 176, 230]}
    - {name: site17, share: 0.0420, rtt_ms: [167, 179, 287, 131, 136, 137, 143, 106, 273, 152, 102, 89, 166, 132, 244, 133, 225, 3, 204, 237, 226, 109]}
    - {name: site18, share: 0.0117, rtt_ms: [94, 239, 207, 119, 267, 183, 153, 191, 141, 221, 261, 224, 266, 227, 260, 189, 101, 204, 3, 154, 171, 127]}
    - {name: site19, share: 0.0111, rtt_ms: [71, 170, 70, 88, 126, 56, 80, 117, 69, 128, 167, 231, 140, 134, 125, 103, 62, 237, 154, 6, 96, 197]}
    - {name: site20, share: 0.0144, rtt_ms: [121, 131, 62, 139, 68, 81, 100, 147, 167, 86, 144, 148, 91, 86, 21, 87, 176, 226, 171, 96, 3, 211]}
    - {name: site21, share: 0.0273, rtt_ms: [99, 170, 201, 84, 235, 121, 122, 86, 209, 139, 181, 210, 188, 202, 283, 134, 230, 109, 127, 197, 211, 4]}
