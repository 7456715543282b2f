about: A node's one honest peer is down for 10 s, and its other peers report a queue, so that it should dial seldom.
warmup: 20s
blocks: 70
chain: {eras: [{bytes: 30KB, writes: 10}]}
nodes:
  - {role: sequencer, name: primary}
  - {name: honest, count: 3, bootstraps: 2}
  - {name: friend}
  - {name: victim, nat: 1, links: [{down: 20Mbit, up: 2Mbit}], bootstrap_from: {friend: 1, liars: 2}}
  - {name: liars, role: hostile, count: 20, attack: {behaviours: [fill-slots, poison-addresses], victims: {group: victim}}}
events:
  - {do: partition, at: -20s, group: victim, others: {group: honest}}
  - {do: partition, at: -20s, group: victim, others: {group: primary}}
  - {do: attack, at: 0s, group: liars, attack: {behaviours: [fill-slots, poison-addresses, announce-withhold, feign-queue], victims: {group: victim}}}
  - {do: kill, at: 10s, for: 10s, group: friend}
