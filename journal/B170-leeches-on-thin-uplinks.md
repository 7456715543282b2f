# B170. Liars that leech keep a whole thin network behind

**Open.** Where honest uplinks have under three times the chain's rate, a quarter of the nodes can keep all others over a minute behind, and refusing queries. Wider uplinks should avoid it. No fix has been tried.

## How it showed

`scenarios/thin/leeches.yaml` adds 15 liars to `uplinks-40`. They claim wide uplinks, take all that they can, and pass nothing on. Of the 39 honest nodes 36 were never live in the last minute, and they were up to 83 s behind.
Before [lean fetching](B38-thin-uplinks.md) it was 94 s. Both are one simulated run.

## Cause

Not traced in full. Most nodes never turn lean, probably because that needs three in four of their peers to claim thin uplinks. The liars also take a share of uplinks that have little to spare, as in B45.

## Fix

None yet. Uplinks could be judged by what peers have delivered, and invitations could go first to those that supply in turn.

## Tests

`leeches` in `TestBugNodesReachTheTipAndStayThere` is expected to fail.

## Cost

None.
