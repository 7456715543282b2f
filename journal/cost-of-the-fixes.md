# What the fixes since `3a3940b7` cost

A group's commit takes one more round trip. No other cost in tip lag, catch-up or failover showed above the noise. Each bug's page has the costs that follow from its design.

`3a3940b7` and `b29604ec` ran in turn, three times each, on 32 virtual cores of an AMD EPYC. The host took cores away in the second pair of runs and in the release's third. These ran side by side, on 28 cores and on 4:

```sh
tessel-lab run scenarios/herd-outage-48.yaml --backend local --nodes 24 --seed 1
bottleneck --failovers 3 --mbit 1000 --warmup 3s --for 4s
```

| Each run, in order | `3a3940b7` | `b29604ec` |
|---|---|---|
| Tip lag, p50, ms | 189, 299, 230 | 207, 336, 182 |
| Tip lag, p99, with the reorg, s | 5.4, 9.5, 11.5 | 5.0, 19.9, 4.9 |
| A returning node's time to the tip, p50, s | 19.0, 26.6, 25.1 | 18.8, 20.8, 18.0 |
| Recovery from a reorg of 20 blocks, s | 6.2, 11.0, 11.6 | 6.0, 21.4, 6.1 |
| Gap at the loss of the far leader, ms | 459, 482, 487 | 440, 721, 462 |
| Time that the cores waited for the host, s | 27, 845, 388 | 3, 994, 35 |

The nodes were real processes on emulated links. The group ran in one process, with no state and no nodes. No run broke a promise.
The share of answered queries was not measured, nor a long catch-up, nor the failover of whole signers.

## With the later fixes

`3a3940b7` and `d7819401` ran in the same way, on a host that took no cores away. In place of the herd ran eight real nodes that are killed and lose power under queries:

```sh
tessel-lab run scenarios/small-standby.yaml --backend local --seed 1
```

| Each run, in order | `3a3940b7` | `d7819401` |
|---|---|---|
| Tip lag, p50, ms | 96, 95, 95 | 96, 102, 96 |
| Tip lag, p99, ms | 425, 316, 323 | 336, 288, 307 |
| A restarted node's time to the tip, p50, s | 1.75, 1.74, 1.75 | 1.77, 1.72, 1.75 |
| Share of queries answered | 1, 1, 1 | 1, 1, 1 |
| Longest gap in a planned handover to the far signer, ms | 340, 277, 280 | 273, 334, 276 |

The gap at the loss of a leader was not kept from these runs.

## With the roll call before each commit

`3a3940b7` and `94f6ba02` ran as those did. Only the roll call of [B1350](bugs/B1350-unheard-members-count-as-agreeing.md) shows a clear cost.

| Each run, in order | `3a3940b7` | `94f6ba02` |
|---|---|---|
| Tip lag, p50, ms | 99, 95, 97 | 96, 97, 96 |
| Tip lag, p99, ms | 307, 334, 297 | 312, 268, 395 |
| A restarted node's time to the tip, p50, s | 1.72, 1.74, 1.75 | 1.76, 1.76, 1.75 |
| Share of queries answered | 1, 1, 1 | 1, 1, 1 |
| **From signing to commit under the first near leader, p50, ms** | 42, 38, 40 | 52, 53, 54 |
| **The same under the far leader** | 110, 110, 109 | 194, 196, 195 |
| Gap at the loss of that near leader, ms | 792, 800, 760 | 973, 932, 832 |
| The same for the other near leader | 913, 803, 910 | 812, 796, 760 |
| The same for the far leader | 451, 479, 487 | 498, 490, 500 |

## With all fixes

`3a3940b7` and `bd579d9d` ran as those did, and show no further cost.

| Each run, in order | `3a3940b7` | `bd579d9d` |
|---|---|---|
| Tip lag, p50, ms | 95, 97, 98 | 95, 97, 96 |
| Tip lag, p99, ms | 315, 365, 352 | 311, 369, 334 |
| A restarted node's time to the tip, p50, s | 1.75, 1.74, 1.73 | 1.77, 1.77, 1.71 |
| Share of queries answered | 1, 1, 1 | 1, 1, 1 |
| From signing to commit under the first near leader, p50, ms | 41, 38, 39 | 52, 53, 53 |
| The same under the far leader | 109, 110, 108 | 191, 196, 192 |
| Gap at the loss of that near leader, ms | 796, 810, 836 | 932, 1,043, 811 |
| The same for the other near leader | 814, 806, 793 | 811, 779, 769 |
| The same for the far leader | 514, 456, 445 | 495, 483, 450 |

`f99eb39e` ran in the same way, and shows no further cost either.

| Each run, in order | `3a3940b7` | `f99eb39e` |
|---|---|---|
| Tip lag, p50, ms | 94, 96, 95 | 95, 95, 101 |
| Tip lag, p99, ms | 375, 361, 329 | 403, 359, 287 |
| A restarted node's time to the tip, p50, s | 1.70, 1.71, 1.74 | 1.75, 1.74, 1.72 |
| Share of queries answered | 1, 1, 1 | 1, 1, 1 |
| From signing to commit under the first near leader, p50, ms | 39, 37, 36 | 50, 50, 50 |
| The same under the far leader | 106, 108, 107 | 191, 190, 191 |
| Gap at the loss of that near leader, ms | 815, 1,159, 757 | 964, 964, 818 |
| The same for the other near leader | 813, 912, 914 | 767, 753, 752 |
| The same for the far leader | 469, 455, 449 | 502, 496, 494 |
