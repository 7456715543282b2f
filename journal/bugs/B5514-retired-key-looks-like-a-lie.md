# B5514. After a rotation, the verifiers call honest nodes liars

**Open.** After a rotation, both verifiers refuse an honest node's block of the old key with the error that means a lie. Ask for such a block by hash.

Kind: lesser. Promise: P62.

## How it showed

A model, as a tester, found it on real processes: at an archive that was asked for an old height, at a node that was cut off, and at one that was syncing. To refuse is right, but a client that drops lying nodes drops them all.

## Cause

`errRetired` wraps `ErrUnverified`, and `RetiredError` extends `UnverifiedError`. Neither is exported.

## What would fix it

For a tag the error could be that of an old block, and for a height a refusal of the question. A verifier must then still ask for a newer record. That has not been tried.

## Test

`client.TestAnHonestBlockOfARetiredKeyIsRefusedButNotCalledALie`.
