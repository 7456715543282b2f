# B1122. With a retired key, a thief can make a starting node go live on a forged chain

**A limit.** A thief with a retired key, if it is a node's only source, can make it answer from a forged chain, for at most `maxFinalAge`. See [the limits](../../docs/limits.md#a-retired-key).

## How it showed

Report `leads/01`, known as `K1`. Found by a tester (a model), on real processes. The thief was a new node's only peer. It forged ten blocks below the rotation, covered the node's nonce, and withheld all certificates. The node answered from them, and not as stale (P24, P53).

## Cause

A key counted as retired only once the node's own finality had passed the rotation.

## Fix

The genesis file may now carry `finalHeight`, and `Genesis.KeyRetired` counts that as finality. The runbook for a rotation ends by publishing it. A checkpoint past the rotation does the same.

No rule can protect a node that has neither. The runbook has every node restart with the new file *before* the rotation, and those nodes must go live on the old key.
Such a node has the same file, the same disk and the same messages as the thief's victim, so it must act alike. Three other ways were weighed:

- Believe only the last key, or call other proofs stale. Every node then fails `/readyz` from its restart until the rotation.
- Believe an earlier key only in a directory that has run under the earlier file. No new node could then start before an announced rotation, and a node that was down during it would still be fooled.
- Give the rotation a date. The local clock would then decide, which the design of freshness forbids.

`maxFinalAge` later bounded the time, as [a node's health](../health.md) describes. It lets the clock decide only what is stale, and never what is valid.

## Tests

`TestAKeyThatTheGenesisShowsToBeRetiredProvesNothing`. `TestARetiredKeyMisleadsANodeOnlyForMaxFinalAge` and `TestWithoutMaxFinalAgeARetiredKeyMisleadsANodeThatHearsNobodyElse` pin how far it goes.

## Cost

One more step in a rotation. Releases up to `3a3940b7` refuse a file with the new field.
