# B1097. With the guide's geth, wallets could read no state at `finalized` once that trailed by over 128 blocks

**Partly open.** Those reads are still refused until geth has built its index, for up to about a minute after its first start and for some seconds after later ones.

## How it showed

Report `t-engine/03`. Found by a tester (a model) of the Ethereum connectors. `eth_getBalance` got "historical state is not available", while `/readyz` was 200.

## Cause

geth reads older states only through an index, which it builds only with `--gcmode archive`.

## Fix

The guide's command and the example now have that flag. geth begins the index only if its head is under six hours old, which it looks at once a minute. That is why the flag did not help on the report's chain, whose blocks are dated 1970.

## Tests

`TestWalletsReadTheFinalStateThoughItIsBelowThoseInMemory` in `examples/ethereum`, which was seen to fail without the flag. `TestWalletsReadTheFinalStateAsSoonAsANewGethHasCaughtUp` shows what is left.

## Cost

The index takes disk, which was not measured.

In one of five storms of crashes and deep reorgs with the flag, geth got stuck in a reorg of 142 blocks, with the error `layer stale`. Wallets were refused. It did not in three storms without the flag.
By geth's source, taking a state back can fail in that way while the index is still being built, and a restart would end it. Neither was confirmed, and no test shows it. The flag stays, since the fault that it cures needs only plain use.
