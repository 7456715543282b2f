about: For 25 s the publisher reaches only liars, who pass on headers and repeat one chunk, so that every node should take its downlink for too thin.
warmup: 15s
blocks: 60
chain: {eras: [{blocks: 25, bytes: 2KB, writes: 10}, {blocks: 100, bytes: 256KB, writes: 10}]}
nodes:
  - {role: sequencer, name: primary}
  - {name: victim, count: 20, bootstraps: 3}
  - {name: liars, role: hostile, count: 4, attack: {behaviours: [fill-slots, announce-withhold, replay], victims: {group: victim}}}
events:
  - {do: reach, at: 5s, for: 25s, group: primary, others: {group: liars}}
limits:
  - {metric: tip_lag_ms.p50, max: 130, from: 60s}
