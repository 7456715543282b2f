about: Half of a site's nodes claim to import every stripe, and pass nothing on.
warmup: 20s
blocks: 60
settle: 5s
chain: {eras_in_warmup: true, eras: [{blocks: 1, bytes: 300KB, writes: 10}, {blocks: 3, bytes: 30KB, writes: 10}]}
nodes:
  - {role: sequencer, region: a}
  - {name: outside, count: 9, bootstraps: 3, region: a}
  - {name: victim, count: 10, region: site}
  - {name: liars, role: hostile, count: 10, region: site, attack: {behaviours: [announce-withhold, feign-imports], victims: {group: victim}}}
network:
  regions:
    - {name: a, share: 1, rtt_ms: [20, 80]}
    - {name: site, share: 1, bottleneck: 5Mbit, rtt_ms: [4]}
limits:
  - {metric: tip_lag_ms.p99, max: 3000, group: victim}
