about: The publisher's uplink falls to 1.15 times the chain's rate, so it sends each block once. Four of its nine peers have uplinks of a tenth of that rate.
warmup: 20s
blocks: 160
settle: 1s
chain:
  interval: 1s
  eras_in_warmup: true
  eras: [{bytes: 200000, writes: 1}]
nodes:
  - {name: publisher, role: sequencer, region: here, links: [{down: 50Mbit, queue: 100ms}]}
  - {name: wide, count: 5, region: here, links: [{down: 50Mbit, queue: 100ms}]}
  - {name: thin, count: 4, region: here, links: [{down: 50Mbit, queue: 100ms}]}
network:
  regions: [{name: here, share: 1, rtt_ms: [1]}]
events:
  - {do: link, at: 0s, group: thin, rate: 160kbit, direction: up}
  - {do: link, at: 15s, group: publisher, rate: 1.84Mbit, direction: up}
