# B1323. In about one random network in five, some nodes are late or do not go live

**Open.** No wrong answer or loss has been seen in them, and the causes are not traced.

## How it showed

`K44`, and the worlds `5518206` and `5518215`. Found by a tester (a model) with `tessel-lab worlds`, so all of this is simulated. At `3a3940b7`, 14 of the 60 worlds from seed 5518200 failed, eleven of them with late nodes.
In these two a node never went live. All are feasible, so that breaks P42.

## Cause

Not known. Both were printed and run again at `0836aefc`, where unrelated changes had drawn their chances anew:

| World | Nodes | Late | Over 30 s to go live | Slowest to the tip |
|---|---|---|---|---|
| 5518206 | 367 | 0 | 1 | 44 s. Node 27, which had been stuck, is live |
| 5518215 | 310 | 17 | 162 | never |
| 5518206, cut to an eighth | 46 | 0 | 0 | 12 s |
| 5518215, cut to an eighth | 39 | 3 | 3 | 40 s |
| the same, seeds 1 and 2 (not checked to be feasible) | 39 | 18 and 0 | 11 and 1 | 56 and 34 s |

So the stuck node of 5518206 is a matter of chance. Nothing was done for it, and it can be replayed only at `3a3940b7`.

In 5518215 half of the network starts slowly. Of its nodes, 264 have 2 Mbit/s up and 8 down. The chain takes 3.3 on average, and 10.6 in its runs of large blocks, so twenty wide nodes must supply much of it.
That resembles [B38](B38-thin-uplinks.md) and [B40](B40-runs-of-large-blocks.md) together.

## Fix

None was tried. Earlier cures for single worlds made others worse.

## Tests

`steady.TestNodesOfARandomWorldWithThinUplinksGoLiveAndKeepUp` runs the small 5518215, and is expected to fail. It shows late nodes and slow starts, but none that never goes live. The whole worlds take nine and eleven minutes of CPU, and are not in CI.

## Cost

None.
