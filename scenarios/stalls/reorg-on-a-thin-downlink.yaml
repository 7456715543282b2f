about: A reorg replaces ten blocks with as many of 900 KB, each of which takes a thin downlink 12 s.
warmup: 10s
blocks: 60
chain:
  interval: 2s
  eras: [{blocks: 19, bytes: 1000}, {blocks: 1, bytes: 900KB}, {blocks: 1000, bytes: 1000}] # a branch has the size of the last slot
nodes:
  - {count: 3}
  - {name: thin, count: 1, links: [{down: 600kbit, up: 5Mbit}]}
events:
  - {do: reorg, at: 39s, depth: 10}
