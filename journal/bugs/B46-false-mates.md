# B46. False site mates kept a node from asking any honest peer

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Three near liars said that they were behind too, so the node took its site for jammed and asked only them. They served the chain at its own pace, and one block more in 28 s. After half an hour no honest peer had been asked.

## Cause

Any gain at all prolonged a jam, and a node that defers to its mates asks nobody else.

## Fix

The rota of [B42](B42-slow-refusals.md) also stands under a jam. Once a node has been late for two minutes, and is gaining at under 1.25 times the chain's pace, its other peers get turns too.
A turn that brings data too slowly is followed by a pause of two minutes, so that a real bottleneck is not flooded. Each liar that drips can therefore add two minutes, once.

## Tests

`TestNearLiarsDoNotKeepANodeFromAskingItsHonestPeers`, the first case, now passes.

## Cost

At a site that stays jammed for over two minutes, each node fetches from outside for a few seconds in every two minutes. That is about three more copies for a hundred nodes, by calculation; it was not measured.

## Review

Someone who did not write the fix read it, and ran no new attack on a site. The holes in the rota under it are in [B160](B160-stolen-turns.md).
