# B236. Liars could tell when a node would visit its bootstraps, and be on time only then

## How it showed

Found by a developer, by reading, after B166.

By reading, after [B166](B166-two-blocks-behind.md), and then among scripted peers. Liars that had seen two visits kept a node 12 s late for two hours, but for 40 s around each later one.

## Cause

The gap between visits was fixed by the node's id, which every peer knows.

## Fix

Each gap is drawn anew, from half to one and a half times its mean.

## Tests

`TestPeersThatAreOnTimeOnlyWhenAVisitIsDueDoNotKeepANodeFromItsBootstrap`. It was not tried on whole nodes.

## Cost

None.

## Review

Someone who did not write the fix read it, and found nothing. No new attack on it was run.
