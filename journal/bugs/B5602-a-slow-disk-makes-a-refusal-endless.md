# B5602. On a very slow disk, one withheld chain keeps a node refusing without end

**Open.** While its commits take seconds and new blocks keep coming, a node that has heard of a heavier chain which nobody supplies refuses queries for as long as that lasts.

Kind: lesser. Promise: 3: P25, P26.

## How it showed

It is `K18` of the ways to fail that were known at `695a081f`. A model, as a tester, [saw a real node](../trial-of-the-judges.md) refuse for all of the 30 s that it watched. On a fake clock it still does after three minutes.

## Cause

The 10 s of a refusal do not run while a job of the node's own has taken over half a second, since the fetcher then holds downloads back ([B3080](B3080-hung-disk-lets-the-refusal-lapse.md)).
The relay pushes new blocks whether or not the disk has room. So each commit has waited for the one before, and the time never runs.

## Fix

None yet. A limit on that excuse would bring B3080 back, which gave wrong answers: the node may not have asked anyone for the chain.
Left to try: the fetcher asks for the chain's first missing block even while it holds back, and the time runs while that request is open.

## Tests

`stages.TestAWithheldChainLapsesOnASlowDiskWhileBlocksArePushed` is expected to fail. `TestAWithheldChainLapsesOnADiskThatIsSlowAndNeverIdle` bounds the case without pushes.

## Cost

None.
