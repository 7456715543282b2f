# B4281. Ten nodes that share room for five copies of large blocks fall minutes behind

**Open.** With blocks of 500 KB, ten nodes behind a link of 5.5 times the chain's rate can go live, and then fall over 100 s behind together. A wider link should avoid it.

Kind: behind. Promise: 5: P42.

## How it showed

In the fresh world 7340000, 316 pairs were missing. A developer (a model) traced it in the simulator, at `519090a1`. The ten late nodes are exactly those of the site, whose link has 20 Mbit/s.
That is more than [B39](B39-sites.md) tells operators to allow. With two minutes more, eight were still not live. `28fb20fa` also ends with ten nodes that are not live, and misses 357 pairs.

## Cause

It was not traced to the end. One node's intake fell from about the chain's 450 KB/s to 17, while most samples of its suppliers showed loss, and its peers grew from 12 to 47. So the site seems to jam its own link as it tries to catch up.

A later trace showed that most of its nodes never believe in the link. Only a quarter of their far peers are sending, and the idle ones show no loss. Over half of what crosses is on TCP, which shows none either.
Judging by the far peers that send did not cure it, in two draws.

That node also [won a trial of TCP falsely](B4074-a-thin-link-wins-a-trial-of-tcp.md), but that is not the cause. In three further draws, 51, 76 and 408 pairs were missing, and with no trials 452, 499 and 433.

## Fix

None yet.

## Tests

`steady.TestASiteOfTenNodesStaysAtTheTipOfLargeBlocks` runs the world. It failed, as did all three further draws, but any change of policy draws it anew.

## Cost

None.
