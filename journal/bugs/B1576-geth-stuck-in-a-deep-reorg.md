# B1576. With `--gcmode archive` alone, geth got stuck in a deep reorg soon after a start

## How it showed

The author (a model) of the first fix of [B1097](B1097-no-state-at-finalized.md) saw `layer stale` in one storm of five. Wallets were refused from then on.
Another developer (a model) repeated it at the first try on the real programs: let geth finish its index, restart it, add three blocks, and replace the last 140.

## Cause

For up to 15 s after a start, geth 1.17.10 treats its index of old states as unfinished. When it takes a state back meanwhile, it compares the index with the new height where it should use the old one.
That gives `history unindexing is out of order, last: 27, requested: 28`. The state on disk has by then been marked as stale, and nothing replaces it.

## Fix

The guide's geth now has `--state.scheme hash` too, which needs no index and never takes a state back. For a geth of the default scheme, the guide says to leave `--gcmode archive` out, as the released guide did.

The follower could instead wait for the index before it goes back. But geth gave only "historical state is not available" for an unfinished index, as it does for none. And by its source, after a crash it may finish only once it has been given new blocks.

## Tests

`TestGethFollowsADeepReorgJustAfterARestart` in `examples/ethereum`. With the former settings it fails only if geth's start loses a race, and it was seen to.
On the real programs the case passed six times in a row. So did two storms of 47 and 51 steps, with reorgs, kills and, in the second, power cuts.

## Cost

That of B1097.
