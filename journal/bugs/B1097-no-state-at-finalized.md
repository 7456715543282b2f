# B1097. With the guide's geth, wallets could read no state at `finalized` once that trailed by over 128 blocks

**Partly open.** With such a geth, wallets can read no state at `finalized` while that trails by over 128 blocks.

Kind: lesser. Promise: docs/execution-clients.md.

With geth's default scheme, which the released guide had, they still cannot.

## How it showed

Report `t-engine/03`. Found by a tester (a model) of the Ethereum connectors. `eth_getBalance` got "historical state is not available", while `/readyz` was 200.

## Cause

In its default scheme, geth keeps one state on disk and the last 128 in memory.

## Fix

The guide's commands and the example use `--state.scheme hash --gcmode archive`, with which geth saves the state of each block as it executes it.

The first fix had `--gcmode archive` alone. geth then reads older states through an index, which it began up to a minute after its first start, and did not use for up to 15 s after later ones. That index also caused [B1576](B1576-geth-stuck-in-a-deep-reorg.md).

## Tests

`TestWalletsReadTheFinalStateThoughItIsBelowThoseInMemory` and `TestWalletsReadTheFinalStateAsSoonAsANewGethHasCaughtUp` in `examples/ethereum`. The second was seen to fail with the first fix.
The real geth answered at `finalized` at once after each of six restarts.

`TestWalletsReadTheFinalStateOfAGethThatPrunes` is expected to fail. Such a geth no longer has that state.

## Cost

geth's disk grew by 352 kB a block, where with the first fix it grew by 95 kB. That is one run each, of 200 blocks with 300 new storage slots each, on a state of 60,000 to 120,000 slots. A larger state costs more, and nothing is pruned.
A directory keeps its scheme, so an existing geth must be built again to gain this. One that is not is still driven as before, and the guide lists its limits.
