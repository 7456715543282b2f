# B4110. `--client-sync` on a chain of 64 blocks or fewer left geth stuck

**Fixed.** A client is given no target until the chain has 65 blocks.

## How it showed

A tester (a model) followed the guide, and added a provider at block 35, before any release. geth logged `layer stale`, took block 1 for invalid, and refused every later head. The follower's log blamed its version or its genesis.

## Cause

On so short a chain geth 1.17.10 has no state to fetch, but disables the one of its genesis all the same, and then executes block 1 on it. That seems to be a race: two later geths got through.

## Fix

The follower waits, and says for what. Replaying so short a chain was tried first, but a geth that waits for a snap sync takes block 1 and no more.

## Test

`TestANewGethSyncsToAChainThatWasTooShortForThatWhenItJoined` in `examples/ethereum`. It holds the wait and the sync after it, and not geth's failure.
