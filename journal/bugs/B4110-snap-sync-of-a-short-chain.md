# B4110. `--client-sync` on a chain of 64 blocks or fewer left geth stuck

**Fixed.** A new client that will not execute block 1 is given no target until the chain has 65 blocks.

## How it showed

A tester (a model) followed the guide, and added a provider at block 35, before any release. geth logged `layer stale`, took block 1 for invalid, and refused every later head. The follower's log blamed its version or its genesis.

## Cause

On so short a chain geth 1.17.10 has no state to fetch, but disables the one of its genesis all the same, and then executes block 1 on it. That seems to be a race: a geth inside a test got through.

## Fix

The follower first tries to replay such a chain, which a geth with `--syncmode full` accepts. Otherwise it waits, and says for what.

## Test

`TestANewGethSyncsToAChainThatWasTooShortForThatWhenItJoined` in `examples/ethereum`. It holds the wait and the sync after it, and not geth's failure.
