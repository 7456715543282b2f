# B1321. After a short stop, a node behind a peer with an upload limit fell ever further behind

## How it showed

Report `t-record/02`. Found by a tester (a model) of the core, on real processes. A node's only peer had an `--upload-limit` below the chain's rate, from which relayed blocks are exempt.
After a stop of 8 s the node refused queries, and was 29 blocks behind after 20 s and 241 after 300. That breaks P42 and N40.

## Cause

A node with one supplier and a slow backlog tries leaving the relay, since chunks can starve answers on a narrow path. Every new block then counts against the limit.
It stayed away while it got more than it had while following. But that had been measured for a moment after the start, so any trickle beat it.

## Fix

The rate of following counts only if it was measured for a whole `trialTime`. Otherwise a trial must gain on the chain. After one has failed, following is measured from the return to the relay, and no further trial begins while it gains on the chain.

The first rule alone was not enough. The simulated node needed 108 s, and the real one was still 147 blocks behind after 140 s. Each new trial lost what following had gained,
and the 5 s that a node waits before it subscribes again were counted as following.

## Tests

`steady.TestANodeReturnsToTheTipBehindAPeerWithAnUploadLimit` runs `scenarios/stalls/capped-only-peer.yaml`. Without the fix that scenario was seen to end 250 blocks behind. With it the node is at the tip in 48 s (simulated).
The tester's script passed its one run, in about 65 s, on a build that also logged these decisions.

## Cost

The first trial still loses ground for 15 s. On a narrow path where one trial has failed, a node that gains slowly by following no longer tries fetching alone. A node still does not skip ahead past a capped peer.

## Since then

The limit now [caps all upload](../upload-cap.md), and the scenario's is above the chain's rate. So it no longer shows this bug, which only a peer of `28fb20fa` could bring on.
