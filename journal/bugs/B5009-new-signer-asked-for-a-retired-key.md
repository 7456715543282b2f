# B5009. A new signer asked for a retired key, and printed keys as raw bytes

**Fixed.** It waits for its node, and asks only for a key that it needs, in hex. This is `t-evm/05` and `promises/02`.

## How it showed

A model, as a tester, started a lone signer on an empty disk, after a rotation and beside a node at block 0. It exited, and asked for the key of block 1, in 2 runs of 2. After a revocation that is the stolen key.
Another saw that every error which names a missing key had its 32 raw bytes.

## Cause

Before it took up its node's record, a signer asked for every key from the node's present head on. And `chain.Bytes` has no `String`.

## Fix

While the journal is empty or may be old, a record that the node has already needs only its last key. The takeover still checks the key of the block that it is about to sign.

## Tests

`sequencer.TestANewSignerWaitsForItsNodeAndAsksForNoKeyThatTheChainHasPassed`. `TestARecordIsRefusedUntilTheLeaderHasItsKey` and `seal`'s test of a new finality key now match the hex.
