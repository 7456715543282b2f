# B1574. A node would ban an honest peer for a header of a later version

## How it showed

It is the first half of `K57` of [the known ways to fail](../fates.md), found by reading. A developer (a model) wrote the test.
P55 keeps bans for what no honest node sends. No later version exists yet, but by then it would be too late to change the nodes that run.

## Cause

Whatever failed to decode counted as garbage.

## Fix

A message with a header or certificate of a higher version is skipped, as one of an unknown kind is. An answer with one counts as a refusal, so that its asker does not wait for it.
The first that comes in a stream is logged, with the advice to upgrade. It is no finding of the doctor, since any stranger can send such bytes.

## Tests

`p2p.TestAHeaderOrCertificateOfALaterVersionIsSkippedAndIsNoOffence`, which was seen to fail for all four kinds of message without the fix.

## Cost

None. The releases up to `3a3940b7` still ban. A later version must keep each message within today's limit on its length, or use a new kind.
