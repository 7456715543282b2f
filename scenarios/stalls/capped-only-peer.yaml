about: A node is stopped for 8 s. Its only peer has an upload limit of half the chain's rate, from which new blocks are exempt.
warmup: 10s
blocks: 500
settle: 2s
chain:
  interval: 400ms
  eras_in_warmup: true
  eras: [{blocks: 1, bytes: 40000}]
nodes:
  - {role: sequencer, upload_limit: 0.4Mbit, links: [{down: 100Mbit}]}
  - {name: follower, count: 1, links: [{down: 100Mbit}]}
events:
  - {do: kill, group: follower, at: 10s, for: 8s}
