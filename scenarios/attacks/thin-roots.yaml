about: Six wide liars are good peers to a publisher on 3 Mbit/s, become most of its roots, and pass nothing on.
warmup: 20s
blocks: 40
settle: 5s
chain: {eras_in_warmup: true, eras: [{blocks: 4, bytes: 30KB, writes: 10}, {blocks: 1, bytes: 200KB, writes: 10}]}
nodes:
  - {role: sequencer, name: primary, links: [{down: 50Mbit, up: 3Mbit}]}
  - {name: victim, count: 16, bootstraps: 3, links: [{down: 10Mbit, up: 2Mbit}]}
  - {name: liars, role: hostile, count: 6, links: [{down: 1Gbit}], attack: {behaviours: [announce-withhold], victims: {group: victim}}}
limits:
  - {metric: tip_lag_ms.p99, max: 4000}
