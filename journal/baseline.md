# The baseline

**Commit `35fe53b` is the baseline.** It is the first whole node: peers by address exchange, whole blocks on a scored GossipSub mesh of degree 8,
staged sync with every root checked, JSON-RPC and a devnet. Later versions are measured against it.

| One machine (32 cores, AMD EPYC, nothing else running), seed 1, three runs each, alternated | Baseline `35fe53b` | First relay `705aa6f` |
|---|---|---|
| Devnet of 8, full blocks: tip lag p50, ms | 51, 51, 63 | 39, 43, 47 |
| tip lag p99, ms | 67, 72, 99 | 54, 60, 61 |
| CPU for each block and node, ms | 141, 143, 173 | 98, 104, 105 |
| resident memory, MB | 161, 161, 175 | 112, 112, 116 |
| Catch-up on 3,000 history blocks, launch to live, blocks a second | 395, 397, 420 | 423, 433, 454 |
| its CPU, s | 21.8, 23.9, 24.0 | 19.6, 20.6, 21.8 |

```
go test ./e2e -run - -bench TipLag -benchtime 15x
go test ./e2e -run - -bench CatchUp -benchtime 2x -history 3000
```

Lag runs from the header's time until a query at that block has been answered over RPC. With 15 blocks on 8 nodes, p99 is the second worst of 120 pairs.
Catch-up includes starting the process, and the last 900 blocks are above finality, so they are applied one at a time with undo.

## What it does and does not show

- A devnet has no latency and no bandwidth limit, so GossipSub's duplicates cost only CPU there. Nearly all of its lag is saving and root-checking.
  The comparison that matters is on emulated links, where the same code is kept as `lab/stock`.
- The baseline is not naive everywhere. Only propagation was built in a first form; sync and the state tree were written as they were meant to stay.
  The two catch-up columns are the same code but for a minute's commits, and their difference is noise.
- GossipSub is tuned as fairly as we know how: version 1.2 with IDONTWANT, no flood publishing, queues and a size limit that a full block fits,
  ids that hash the content, and no mesh-delivery penalty.
