about: A node is stopped for 8 s. Its only peer has an upload limit that lets a little over 1.5 times the chain's rate through.
warmup: 10s
blocks: 500
settle: 2s
chain:
  interval: 400ms
  eras_in_warmup: true
  eras: [{blocks: 1, bytes: 40000}]
nodes:
  - {role: sequencer, upload_limit: 1.25Mbit, links: [{down: 100Mbit}]}
  - {name: follower, count: 1, links: [{down: 100Mbit}]}
events:
  - {do: kill, group: follower, at: 10s, for: 8s}
