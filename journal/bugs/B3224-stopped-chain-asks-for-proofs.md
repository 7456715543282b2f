# B3224. When the chain stopped, every node asked for a proof of freshness

**Fixed.** No proof could come, so the digests of a whole fleet went round all peers during the outage, which [the design](../health.md) had meant to avoid.

## How it showed

A tester (a model) paused the signer of seven real nodes. Those that it looked at drew a nonce as they turned stale, and one had sent 547 digests 20 s later, against 85 before.

## Cause

A node asked while its head was stale for its date, but not yet for the time that it had been held. Every block takes a moment to arrive, so that is true for a moment, and the node's timer wakes it exactly then. The test's block came with no lag.

## Fix

A date counts as wrong only if it was over an eighth of `--max-head-age` old when the block came.

## Tests

`stages.TestTheLagOfAChainsLastBlockMakesNoNodeAskForAProof`, which failed before the fix.

## Cost

If blocks come further apart than seven eighths of `--max-head-age`, a smaller error of a clock is not excused.
