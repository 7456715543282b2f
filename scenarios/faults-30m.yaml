about: Half an hour of every fault at once, under query load. Lag has no limit here; the promises do.
storage: real
warmup: 10s
blocks: 1800
settle: 60s
nodes:
  - {name: archives, count: 2, history: all, bootstraps: 2}
  - {name: victims, count: 12, history: 200, nat: 0.25}
  - {name: checkpointed, count: 2, data: none, checkpoint: 200, history: 200}
  - name: sybils
    role: hostile
    count: 3
    attack: {behaviours: [withhold, false-tip, poison-addresses]}
chain:
  interval: 1s
  history: [{blocks: 300, bytes: 20KB}]
  eras: [{mix: [{bytes: 2KB, share: 10}, {bytes: 40KB, share: 9}, {bytes: 400KB, share: 1}]}]
  max_weight: 3
  deletes: 0.1
  finality_lag: 40
queries: {per_second: 20, proofs: 0.3}
events: # periods with no common factor, so that in time every fault meets every other
  - {do: power-cut, at: 3s, every: 7s, for: 2s, after_signing: 120ms, group: victims, count: 1}
  - {do: power-cut, at: 50s, every: 97s, for: 3s, group: victims, share: 0.75}
  - {do: power-cut, at: 31s, every: 41s, for: 1s, group: checkpointed, count: 1}
  - {do: kill, at: 5s, every: 17s, for: 9s, group: victims, count: 1}
  - {do: kill, at: 70s, every: 211s, for: 5s, group: sequencer}
  - {do: pause, at: 8s, every: 23s, for: 12s, group: victims, count: 1}
  - {do: wipe, at: 40s, every: 101s, group: victims, count: 1}
  - {do: wipe, at: 90s, every: 139s, group: checkpointed, count: 1}
  - {do: old-disk, at: 80s, every: 89s, age: 60s, group: victims, count: 1}
  - {do: flip-bytes, at: 25s, every: 53s, group: victims, count: 1}
  - {do: full-disk, at: 20s, every: 59s, for: 6s, group: victims, count: 1}
  - {do: fail-fsync, at: 35s, every: 61s, for: 4s, group: victims, count: 1}
  - {do: new-address, at: 45s, every: 113s, group: victims, count: 1}
  - {do: clock-skew, at: 55s, every: 131s, for: 20s, skew: -8s, group: victims, count: 1}
  - {do: partition, at: 15s, every: 73s, for: 15s, group: victims, share: 0.4}
  - {do: partition, at: 60s, every: 107s, for: 10s, one_way: true, group: victims, count: 2}
  - {do: path, at: 65s, every: 79s, for: 15s, rtt: 300ms, loss: 0.05, group: victims, count: 3}
  - {do: reorg, at: 12500ms, every: 29s, depth: 6}
  - {do: flip-back, at: 14500ms, every: 58s}
  - {do: reorg, at: 33500ms, every: 127s, fork: at-finality}
  - {do: reorg, at: 48500ms, every: 137s, fork: below-finality}
  - {do: bad-block, at: 18500ms, every: 47s, defect: wrong-root}
  - {do: bad-block, at: 27500ms, every: 67s, defect: equivocation}
  - {do: bad-block, at: 37500ms, every: 83s, defect: wrong-chunks}
  - {do: bad-branch, at: 57500ms, every: 103s, depth: 8}
  - {do: halt-sequencer, at: 400s, every: 601s, for: 70s}
  - {do: halt-finality, at: 200s, every: 499s, for: 100s}
  - {do: attack, at: 100s, every: 240s, for: 120s, group: sybils, attack: {behaviours: [announce-withhold, orphaned-branch, replay]}}
